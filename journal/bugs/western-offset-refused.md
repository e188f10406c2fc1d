# A price file with a western offset is refused

**Found by** a model tester of the billing fixes.

**Symptom.** Hourly rows such as `2040-01-31 00:00-05:00` were refused as possible periods. No release has this bug.

**Cause.** The fix of BILL-11 judged each row alone.

**Fix.** One row whose suffix can only be an offset decides for the file. A file in which every row reads both ways still needs `--time-zone` or a `T`.

**Test.** `row_that_cannot_be_a_period_shows_that_the_file_has_offsets` in `cli/src/prices/file.rs`.
