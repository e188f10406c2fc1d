# `history scores` for part of an hour had no row

**Symptom.** `--from 05:55 --to 05:58` printed only the header. Any range that started within an hour lacked that hour.

**Cause.** The range was compared with the hour's start.

**Fix.** The gateway and the client include every hour that overlaps the range.

**Test.** `export_of_a_part_of_an_hour_has_the_score_of_that_hour` and `range_that_starts_within_an_hour_has_that_hour`.
