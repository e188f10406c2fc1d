# An override from before the start stayed undetected

**Found by** CI: `test_battery[overridden]` timed out in some runs.

**Symptom.** A battery that another controller held at 700 kW stayed in service for 20 s or more in 3 of 12 runs.

**Cause.** Without a profile, the power at a start is excused for 5.5 s. The site entered service after 2 s, and if its
secret offset gave it an assignment near 700 kW, every later reading had a write that explained it. The freeze detector,
which was suspected first, had no part in it.

**Fix.** A battery that is not idle when it becomes available stays out of service until its power falls, or until the
estimator finds it stuck.

**Test.** `battery_that_is_overridden_from_the_start_never_enters_service`. The Python case is unchanged.

**Cost.** After a quick restart, a site with a slow power register returns up to one refresh period later.
