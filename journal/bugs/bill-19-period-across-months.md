# A period across two months stayed provisional

Found by a model tester of billing.

## How it showed

A site stopped in the February part of a period that began in January, and was removed. Neither month's file closed the
period.

## Cause

`ledger sign` assigned the unreported energy to the month of its interval, and the close to the month of its period.

## Fix

A file states the ledger's end whenever that precedes the end of the month's last period.

Tests: `files_close_the_periods_on_both_sides_of_one_that_crosses_a_month`.

## Cost

None.
