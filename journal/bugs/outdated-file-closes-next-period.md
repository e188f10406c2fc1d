# An outdated file closed a removed member's next period

Found by a model tester of billing.

## How it showed

The close was final with -599.98 instead of -484.11.

## Cause

A file was compared only with the receipts of the period that it closed, and the member had none in that one.

## Fix

The end of a stated ledger is compared with the member's newest receipt of any period, and with its neighbors' records.
The close asks the gateways for that receipt, because its period may be outside the close.

Tests: `receipt_of_an_earlier_period_exposes_an_outdated_file`.

## Cost

One request per removed member with a file.
