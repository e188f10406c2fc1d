# Another site's limits outlasted its ledger, and a backup had no latch

Found by a model tester (fleet).

## How it showed

An owner restored the wrong backup and moved its ledger away, as the log advises. The site then discharged 793 kW with a limit of 100 kW.
A restore on a new disk also returned a latched battery to service.

## Cause

Only the ledger showed whose files the directory had. A backup omitted `learned-limits.json`.

## Fix

A restore writes the backup's identity to `backup-origin.json`. A start or a restore for another identity renames the restored files. A backup has the latch, which is restored unless the directory has its own.

Tests: `foreign_backup_leaves_nothing_beside_the_key`, `backup_restores_the_latch_unless_the_directory_has_its_own_state`.

## Cost

A latch that was cleared after the backup returns on an empty disk, and needs `site clear-latch` again.
