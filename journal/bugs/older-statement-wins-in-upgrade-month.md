# An older statement of 0.1.0 overrode a newer one

Found by a model tester of the operator's tools.

## How it showed

With two files of one member, the close paid 16.61 for 59.87, as `final`.

## Cause

The last path won among statements that were not final.

## Fix

The records that the opening receipt confirms win, and others must match the neighbors'; see [the restored
backup](bill-12-backup-across-upgrade.md). It has no further cost.

Test: `confirmed_records_win_over_an_older_statement`.
