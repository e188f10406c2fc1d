# A level that is rounded down passed `--max-charge`

**Found by.** A model tester of the area "devices".

**Symptom.** Up to 9 of 16 sites stopped as much as 0.36 points above the limit.

**Cause.** The filter assumed rounding to the nearest step.

**Fix.** An owner's limit reserves half a step more, at both ends.

**Test.** `level_that_is_rounded_down_or_up_stays_within_the_owner_limits`.

**Cost and limits.** With whole-point readings, half a point less is usable at each limit. 0% and 100% have no such
reserve, because the battery enforces them. The step is unknown until the reading has changed once, so a site that
starts within one step of its limit has no reserve until then.
