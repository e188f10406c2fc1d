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

## Cost

Still open: the site does not fetch the lost records from its neighbors, which would take the replication protocol of
0.1.0. I did not build that. `restored_site_regains_its_records_of_release_0_1_0` is expected to fail.

The records themselves are not lost: each neighbor has its copy, and exports it. Fetching them would not complete the bill, because the site's share since
the backup is only in its statements of 0.1.0, which the neighbors hold encrypted under that release's key ring. The site would have to restore those, rebuild
that release's summary and hold its opening receipt until every neighbor has answered. A second session judged that riskier than a close that names the member.

## What a recovery needs

A third session measured the fixture, and wrote no recovery. It is possible, so this is an open bug and no limit.

- The backup of site 1 lacks 30 records and the statements of intervals 4 to 12. The counterparties hold all 30 in `entries`, with both signatures.
  Three of its four neighbors hold all of those statements in `backups`, sealed with a key that the site's secret gives.
- Fetching the records alone is wrong. The opening balance is the statements' position minus the saved records. Records that arrive after the opening
  receipt would be paid twice: in the old month, and in the energy since the backup's registers.

So a site whose ledger has the table of a restore, old tables and no opening receipt would have to:

1. Ask each neighbor of the summary's `links` for its rows of `entries` with this site, its rows of `backups` for this site, and the sealed key ring.
2. Check each record's signatures and hash chain, and open the statements.
3. Apply both to the summary as `Book::write_record` and `Book::write_statement` of 0.1.0 did, in one transaction, and derive the migration again.
4. File no opening receipt, and so move no power, until every such neighbor has answered or left.

If the opening receipt exists, the same steps apply without the wait, and the result counts only if `MigrationState` becomes `Complete`.
Step 3 makes this release a writer of the old format, and step 4 changes the start of a site. Neither could be reviewed by a tester before the release.
