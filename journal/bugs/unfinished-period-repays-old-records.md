# An unfinished period paid the records of 0.1.0 again

Found by a model tester of the operator's tools.

## How it showed

`--period 1` before that period's end invoiced 60.39, which period 0 had paid.

## Cause

Without a selected header, the close took the month for one of 0.1.0.

## Fix

It never does so with `--period`. That has no cost.

Test: `later_period_does_not_pay_the_old_records_again`.
