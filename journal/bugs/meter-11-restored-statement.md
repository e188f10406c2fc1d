# A restored ledger gave a partial statement without saying so

Found by a model tester (billing).

## How it showed

After `site restore`, an isolated site showed 2 of 6 intervals with `is_complete` true.

## Cause

Only a gap between two receipts counted as incomplete. A backup lacks the newest ones.

## Fix

A restore or a repair marks the ledger. Intervals after its last receipt are incomplete until a gateway with a current log has named the newest receipt.

## Tests

`restored_ledger_is_incomplete_until_it_has_the_newest_receipt` in `crates/ledger/tests/ledger/store.rs`, and `crates/settlement/tests/site/recovery.rs`: `restored_store_stays_marked_until_a_gateway_answers`.

## Cost

None. An old directory that is copied back without `site restore` has no mark.
