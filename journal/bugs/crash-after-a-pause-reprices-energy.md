# A crash soon after a pause moved energy to the pause's start

**Found by** a model tester that checked its record of requests, once.

**Symptom.** A site was paused across two interval ends, ran for 3 s and was killed. The 397 Wh of those 3 s were billed two intervals early, without a mark.

**Cause.** After a pause, the intervals stay open until the next reading. The write for the interval's end precedes that reading, and the next one can be 10 s later.

**Fix.** The site also writes when it closes intervals after such a wait.

**Test.** `crash_soon_after_a_pause_moves_no_energy_to_the_start_of_the_pause` failed without the fix. It was not run with real processes.

**Cost.** One write after a pause or a restart that outlasts an interval.
