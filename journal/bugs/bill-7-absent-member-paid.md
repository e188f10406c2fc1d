# A forced close from files paid an absent member

Found by a model tester of billing.

## How it showed

A site was down for a whole period. `ledger sign` refused it, and `--final` paid it 333.08 instead of billing it 14.02.

## Cause

Without the log, the close did not know the member's last receipt, and billed no share.

## Fix

A file states where the ledger ends, also if that is before the month. Without the gateways, `--final` is ignored and
the member is named if its last receipt is unknown. Billing the whole share instead would be wrong for a member that has
run and only sent no file.

Tests: `forced_close_from_files_bills_the_share_of_a_stopped_site_or_is_refused`.

## Cost

`--final` needs the gateways if a member sends nothing.
