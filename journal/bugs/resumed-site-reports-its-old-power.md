# A resumed site reported the power from before its pause

**Symptom.** 30 sites hold 38 MW. Three are paused, the fleet is stopped, and they resume 10 s later. For two epochs, status and
the history had 1.5 to 3.5 MW, where every battery was idle.

**Cause.** The first guess, an old reading, was wrong: the driver discards those. A site reports the mean of its writes plus the
reading's deviation from them. It took its last write to be in effect until the next, although the inverter had reverted, and a
reading of 0 W was no deviation, because the new write explained it.

**Fix.** After a gap in the writes that exceeds the revert timeout, the site reports its reading until the report's window follows
the gap. That also holds for an inverter without a watchdog.

**Test.** `site_that_resumes_reports_its_reading_and_not_the_write_before_its_pause`.
