# Five small faults around a site's ledger

Found by model testers, the last with a script and the others in the code.

## How it showed

1. With 4,096 queued events, a neighbor's distance or replicas were dropped, and are never sent again.
2. `site status` hung on a hung ledger disk.
3. A retiring site that restarted after its final receipt filed one that was not final, so a forced removal left it incomplete.
4. `site restore` ended a later drain, and did not say whose ledger it had put into an empty directory.
5. A site that moved by backup, rekey and restore drew a new charge offset.

## Cause

The queue did not tell repeated messages from others. The status read had no timeout. Only the process knew since when the battery was idle. A backup had only the ledger and the settings.

## Fix

Messages that are sent once get twice the queue. The read has 5 s. A receipt after a final one is final while the battery is idle. A restore keeps a drain and names the site.
Backups carry `privacy.json`.

Tests: `full_queue_keeps_a_message_that_is_sent_only_once`, `ledger_that_never_opens_is_reported`, `retiring_site_stays_final_after_a_restart`,
`restore_keeps_a_later_drain_and_backups_carry_the_privacy_seeds`.

## Cost

A backup holds the secret of the charge offset.
