# Prices that started one second after a boundary applied one interval late

**Symptom.** A retailer's feed starts each period at HH:MM:01. All 288 prices of a day applied to the next interval, without a
warning.

**Cause.** A price held for the intervals that start at or after its time, to the millisecond.

**Fix.** A time within a tenth of the interval after a boundary, and under a minute, counts as that boundary. The nearest boundary
would also move a typed `--from 13:02` into the past. `import` warns of the rows that still wait for the next interval.

**Test.** `start_just_after_a_boundary_applies_to_that_interval`.
