# A site that had saved an interval stopped counting when it was paused

**Symptom.** Status went from "30 of 30" to "29 of 30" for the same interval.

**Cause.** The number came from the census, which counts only reachable sites.

**Fix.** The gateway adds the unreachable sites whose receipt for the interval its log has decided, and the number never falls
within an interval. The latter alone would miss a site that stops between its save and the census.

**Test.** `paused_site_still_counts_as_having_saved_its_interval`, on real processes.
