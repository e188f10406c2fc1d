# A night tariff's end was read as a UTC offset

- **Found by** model testers of the operator's tools, the second with `overnight_period_moves_prices.py`, which now passes.
- **Symptom.** `2027-01-11 22:00-06:00` started at 04:00 UTC, also with `--time-zone`, and made the other rows' periods pass as offsets. `08:00+01:00[Asia/Tokyo]` ignored its zone.
- **Cause.** Only an ascending pair of times could be a period. Parsing a timestamp discards its zone.
- **Fix.** Any pair in one format may be a period. A file has offsets if a row has another format, or two rows would end at the same time. An offset that contradicts its zone is refused.
- **Tests.** `doubtful_rows_are_refused_with_their_cause`, `time_that_names_its_zone_is_not_read_as_utc`
- **Real processes.** `prices import` refuses both rows with their cause, and still reads a day of hourly rows with the offset -05:00. I saw both tests fail without the fix.
- **Cost.** A file with one row per day like `2027-01-11 13:00-05:00` needs a `T` or a matching `--time-zone`.

Another model tester found a regression of this fix: `18:00-00:00` followed by `00:00-00:00` passed as offsets, because a period of 24 hours ended at its own start. It now ends a day later.
The new rows of `doubtful_rows_are_refused_with_their_cause` failed without that, and `whole_day_period_moves_prices.py` passes with it. `row_that_cannot_be_a_period_shows_that_the_file_has_offsets`
had two rows that are also consecutive periods, and now has a third that is none.

A third tester read that `22:00-06:00` and the next day's `00:00-06:00` end together, and so passed as offsets. Periods may overlap, so the values of the rows no longer count: such a row is an offset only
if `--time-zone` has that offset, or another row has a format that no period has. Two more rows of `doubtful_rows_are_refused_with_their_cause` show it; the test failed without the change. The third row of
`row_that_cannot_be_a_period_shows_that_the_file_has_offsets` now has a `T`. Both testers' scripts pass.

That refused hourly lists like `2027-01-11 13:00-05:00`, which 0.2.0 reads, as a model found while checking the changed test. Three starts of one day with the same suffix now show an offset too.
`hourly_list_with_a_western_offset_needs_no_time_zone` fails without that.
