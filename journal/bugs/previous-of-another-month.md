# `--previous` accepted another month's output

Found by a model tester of billing, in the code.

## How it showed

January's output as `--previous` of February reversed all of January's payments in the column `due`, with exit code 0.

## Cause

The output did not say what it had closed.

## Fix

Each line has a last column `scope`, such as `2027-01 periods 0 to 2`. The close refuses another month, and with `--period` any other
periods. A column with only the month would not survive a spreadsheet, which makes a date of it.

Tests: `previous_output_of_another_month_or_period_is_refused`.

## Cost

One more column. The output of 0.1.0 and 0.2.0 lacks it, and is accepted unchecked.
