# A revert timer in minutes was written as 0

**Found by.** The model tester "connectors", as a lead from reading the code.

**Symptom.** With `factor = 60` on the timer's point, any `watchdog_s` below 60 turned the timer off.

**Cause.** Every written value was rounded toward zero.

**Fix.** The timeout is rounded up.

**Test.** `revert_timeout_is_rounded_up_to_the_step_of_its_register`.

**Cost and limits.** Such a timer never reads back as `watchdog_s`, so the driver writes it again every 5 s.
