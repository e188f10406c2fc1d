# A backup of 0.1.0 gave wrong final amounts after the upgrade

Found by a model tester of the fleet's tools.

## How it showed

A restored ledger had 4 of its 20 old records and did not say so. The close paid 27.81 for 89.54. After one start on an
empty directory, it paid 52.21 for 70.95.

## Cause

Nothing tied the old tables to the opening receipt, which the gateways return.

## Fix

`migration.rs` derives the opening balance from the old tables again, and compares it with the receipt. If records are
lost, the statement says `INCOMPLETE`, `verify` names it, and the member is missing; `--accept` pays it from its
neighbors' copies. If the receipt was filed without the tables, the file states the omitted balance and the close pays
it. A site that has migrated from an old backup is exposed by its neighbors' newest saved intervals.

Comparing the links' totals alone would dispute honest members, because a record may be saved at one end and pending at
the other.

Tests: `backup_from_before_the_last_old_record_is_not_paid_as_complete`,
`balance_that_a_start_without_the_old_ledger_has_omitted_is_paid`,
`site_that_has_migrated_from_an_old_backup_is_disputed`.

## Recovery

Naming the loss did not undo it, although the neighbors hold the records, and the site's statements in sealed form. A first design made the opening receipt wait for
every neighbor, so one absent site would have idled another. This one changes nothing in the start of a site:

1. A site with old tables offers each neighbor its newest copies at the start of a session. A ledger that is not behind an offer is never written.
2. The owner fetches 32 intervals at a time. It appends only statements that it has sealed and that follow its last, and records that it has signed and that extend
   their hash chain. Sealed third copies restore the links with former neighbors, and a sealed key ring the time before a change of key.
3. `migration.rs` compares the result with the opening receipt. If that was filed from the old backup, the first receipt has billed the energy since then again, and
   without a share. The member's file states the difference, as for a start on an empty directory, and the close pays it.

A partial result is never paid: it is `INCOMPLETE` while a record has no statement, or a statement has a flow that an absent neighbor may have recorded.

Tests, on real processes and the data of the 0.1.0 binary: `restored_site_regains_its_records_of_release_0_1_0` and
`emptied_site_regains_its_records_of_release_0_1_0`. Both compare a final close with the meters.

## Review

A second model read the recovery and found six defects. Each has a test in `crates/ledger/src/v1/recovery/tests.rs` that it saw fail:

- An intact ledger was rewritten if a neighbor held a statement that a kill had kept from its commit.
- A neighbor whose offer preceded the recovery never counted as complete.
- An offer without any copy gave old tables to a ledger that never had them.
- A neighbor that joined after the upgrade kept the old months from being final.
- An emptied site that restarted began to meter from the recovered registers.
- A repair dropped the recovery's cursors.

With the 0.1.0 binary, 37 intervals across a month's end and two neighbors that lost their disks together, one then stayed `disputed` or `missing`. The other had regained their last record
from a third copy after its offer. A site now offers again when a link gains records (`recovered_third_copies_are_offered_to_their_counterparty`).
Four reruns gave the same final amounts in both months. In two, both ends still lacked one record, presumably because 0.1.0 had been stopped before it stored the third copy.

A model tester then found that a record which was pending at the upgrade returned as a saved one, so that the old month and the opening balance both billed it
(`recovered_pending_record_billed_twice.py`). No neighbor knows whether the site had saved a link's newest record, but the opening balance includes every pending one. A reader now marks as pending
the one subset of those records that explains that balance. If none does, `ledger sign` refuses an earlier month with such a record, and the month of the upgrade needs `--accept`.
`recovered_record_that_the_opening_balance_includes_stays_pending` and `recovered_month_that_the_opening_balance_contradicts_is_not_signed` failed without that.
The script passes 5 of 5 runs once its reference close has `--accept` too; without it, that close withholds a large opening balance.
The same holds if both ends have lost a record of an earlier month; no test covers that.
A site checks only its own signature on a returned record; `ledger verify` checks both.

## Cost

This release now appends to the old tables, and an upgraded site sends one more message per link and session.
If the opening receipt differs from the recovered records, `ledger verify` and the statement keep saying so, although the close is right.
The copies open only with the key that the site had at the upgrade. The copies that a site held for its neighbors are not restored.

On real processes, `restore_backup_across_upgrade.py` with the 0.1.0 binary gives the same six final amounts before and after the disk loss.

A model tester found that a site with a new key was advised to wait for copies that it cannot open. The advice now names the key that it needs.
