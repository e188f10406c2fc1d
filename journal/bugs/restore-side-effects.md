# A restore by root, or of another site's backup, left lasting damage

Found by a model tester (fleet).

## How it showed

1. A site that once started on another site's backup kept that site's limits beside its key: 738 kW for a limit of 100 kW.
2. After a restore by root with a umask of 077, the site could not read `owner.json`.
3. A failed backup left its directory, which blocked the retry.

## Cause

The start copied settings and secrets between the data directory and the key's before anything had checked whose ledger it was. Only the ledger got the directory's owner.

## Fix

With another site's ledger, a site still dispatches, but copies nothing in either direction. Every restored file gets the directory's owner. A failed backup is removed.

Tests: `foreign_backup_leaves_nothing_beside_the_key`, `restore_keeps_a_later_drain_and_backups_carry_the_privacy_seeds`. The second case needs root, and was checked only with the tester's script.

## Cost

A site opens its ledger once more at its start.
