# A site saved late after a long outage of the majority

**Found by** a model's campaign of settlement faults, at seed 2105225.

**Symptom.** One site saved 0.1 s after its 30 s.

**Cause.** After ten attempts a site repeats a request only every 8 s. That seed no longer draws the same run, so this cause is inferred.

**Fix.** A new header shows that the log commits, and makes the site repeat its slow requests at once.

**Test.** `site_with_an_old_request_saves_soon_after_the_majority_returns`.

**Cost.** Up to ten more polls per interval from a site whose receipt waits.
