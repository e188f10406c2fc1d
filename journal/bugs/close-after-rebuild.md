# Three closes trusted a rebuilt log too much or too little

Found by model testers (fleet, cluster).

## How it showed

1. A site lost its disk together with all gateways, and filed a closed period again without energy. The close was `final` with other amounts.
2. `--final` billed an absent member for intervals that it had filed and saved.
3. A member that first started a period after its enrollment stayed `missing`.

## Cause

A rebuilt log has only what the sites have returned. The close took a new sequence of receipts for the old one, and no receipt for proof that none
was filed. It did not ask for the one receipt that is such a proof.

## Fix

1. Each statement carries the intervals in which its sequence of receipts began, and the period's opening discloses them. If that was after a rebuild, the
   periods that began before both are `disputed`, which keeps any amount that was paid.
2. The share of an absent member is known only if its newest receipt follows the last rebuild, or from its file.
3. The close fetches the opening receipt of such a member.

Tests: `receipts_that_begin_anew_after_a_rebuild_are_not_final`, `forced_close_bills_no_share_for_receipts_that_a_rebuilt_log_may_lack`,
`rebuilt_log_does_not_prove_that_a_new_member_has_no_receipt`.

## Cost

Up to 11 bytes per receipt, and the route `/v1/settlement/opening-receipt`. A member with a weight that first starts after a rebuild looks like the first case, and needs `--accept`.
The lost receipts themselves are gone: every copy was.
