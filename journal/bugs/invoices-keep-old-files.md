# `--invoices` kept the files of an earlier close

Found by a model tester of billing.

## How it showed

A member without a line in the new close still had its old invoice in the directory.

## Cause

The command only overwrote the files of its own lines.

## Fix

It first removes every `ID.txt` that starts like an invoice for that id.

Tests: the first test in `cli/tests/fleet/ledger/close.rs`.

## Cost

None.
