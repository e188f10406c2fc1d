# After every interval, status counted most sites as not having saved it

**Symptom.** With intervals of 60 s and no fault, status said "1 of 16" from 12 to 45 s after an interval's end. All had saved after 15 s.

**Cause.** [Spreading the clearing](../spread-clearing.md) moved the saves behind the census, which had its own constant of 10 s. No release had the bug.

**Fix.** The census's delay is one of the `ClearingTimes`: 10 to 22 s.

**Test.** `sites_without_faults_save_before_the_census_counts_them`.
