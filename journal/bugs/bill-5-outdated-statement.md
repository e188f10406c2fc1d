# A statement from a backup overrode newer receipts

Found by a model tester of billing.

## How it showed

A removed member signed a restored backup, and was billed -607.83 instead of -103.60, as `final`.

## Cause

The close kept one claim per member and period, and preferred any opened one to a newer one that was not opened.

## Fix

It keeps all claims, and a statement that is older than the newest receipt is named as outdated. A file also opens its
pending receipt, because a site often stops between the gateways' acknowledgement and its own commit. For a close
without a complete log, each file carries the newest record that each neighbor has signed, which exposes that neighbor's
old file.

Tests: `statement_from_a_backup_does_not_override_newer_receipts`,
`file_of_a_neighbor_exposes_a_statement_from_a_backup`, `pending_receipt_that_the_gateways_have_saved_counts_once`.

## Cost

A file grows by about 500 bytes per neighbor. An incomplete statement of an ended period now gives exit code 1. The
newer receipts of a member without a disk stay unopened, so only `--final` closes that period.
