# A close from older files reversed a paid period

Found by a model tester (billing).

## How it showed

Files that were signed during period 1, with the final close of that period as `--previous`, gave a `due` of -58.34 and exit code 0.

## Cause

The scope did not say whether its last period had ended, and a close of a whole month compared only the month.

## Fix

The scope ends with `(open)` for an unfinished period. `--previous` refuses a scope that reaches beyond the current one, unless the close has a gap and so keeps all amounts.

Test: `files_that_are_older_than_the_previous_close_are_refused`.

## Cost

None.
