# A member that was removed a period later stayed missing

Found by a model tester of the operator's tools.

## How it showed

A site stopped in period 0 and was removed in period 1. Its file did not close the month.

## Cause

A file stated nothing for a period without a receipt.

## Fix

The ledger's end in a file now covers every later period; see [the absent member](bill-7-absent-member-paid.md). It has
no further cost.

Test: `files_close_the_periods_on_both_sides_of_one_that_crosses_a_month`.
