# `ledger verify` failed after an interrupted retirement

Found by a model tester of billing.

## How it showed

After `fleet retire` and then `--force`, intact ledgers had missing receipts.

## Cause

The audit took the start of a retirement as proof of a final receipt.

## Fix

The revision that removes a site records whether its final receipt was acknowledged, and only then does the audit require one.

Tests: `only_a_completed_retirement_requires_a_final_receipt`.

## Cost

Release 0.2.0 recorded no such kind. If the records of a site that it retired are truncated, only the neighbors' copies show it.
