# The driver's own rounding derated healthy batteries

**Found by.** The model tester "connectors".

**Symptom.** Inverters with whole percentages, enrolled at half their rating, left service and learned limits down to 0
W.

**Cause.** A step above 1% of the enrolled rating always counted as a glitch.

**Fix.** The first step, and one that lasts for 10 s, count up to 10% of the rating.

**Test.** `rounding_to_a_coarse_setpoint_step_is_no_fault`.

**Cost and limits.** Such a site can still be one step short of its assignment.
