# A battery at 0% charged slowly at the fleet's first start

**Found by.** A model tester of the area "dispatch".

**Symptom.** It charged at 5% of its rating, and missed the balance deadline.

**Cause.** Every start applies the stop state, which the controller took for a restart.

**Fix.** Only a stop that is in force, or the end of an active state, counts as one.

**Test.** `empty_battery_is_trusted_until_the_first_setpoint`.

**Cost and limits.** None known.
