# Status omitted local control that started after a meter had frozen

**Found by** a model tester of the energy path, with `local_control_after_freeze_is_hidden.py`.

**Symptom.** The fleet delivered 2.2 MW, and status had 3.0 MW and no uncontrolled power.

**Cause.** The gateway computed the end of the uncontrolled power once per outage, and ignored the site's later report that its battery had no watchdog.

**Fix.** A reachable site's report without a watchdog removes that end.

**Test.** `unmetered_site_that_loses_its_watchdog_counts_as_uncontrolled_again` failed without the fix. The script passes on real processes.

**Cost.** The rating stays in the uncontrolled power until the readings return, even if the local control ends earlier.

**Limit.** The report arrives with the next census, which can take about 30 s.
