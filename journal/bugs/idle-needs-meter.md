# `site idle` failed on the meter's name

**Found by** a model tester of the connectors, by reading the code.

**Symptom.** If the name of `--meter` did not resolve, a crashed site's battery kept its power.

**Cause.** The command opened both devices.

**Fix.** It opens only the battery.

**Test.** `test_battery[ignored_revert_timer]`.

**Cost.** None.
