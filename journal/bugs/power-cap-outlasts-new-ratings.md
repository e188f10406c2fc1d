# The alarm of a power cap outlasted corrected ratings

**Found by** a model tester of the status fixes.

**Symptom.** After `fleet set-ratings` with the true ratings, the critical alarm and the unknown `uncontrolled_w` stayed for up to 10 minutes.

**Cause.** A verdict ended only with time or with the site's key.

**Fix.** A verdict names the site's peak rating, and a higher one ends a verdict on excess power.

**Test.** `higher_ratings_end_only_a_verdict_on_excess_power`.

**Cost.** Eight bytes at most per verdict.
