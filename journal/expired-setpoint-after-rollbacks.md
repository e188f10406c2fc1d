# A site held an expired setpoint after rollbacks and clock steps

**Found by** a model's campaign of 1,500 seeds, in the simulator only.

**Symptom.** In seed 5301464, a site held a setpoint for 27.5 s beyond its lifetime. Most disks had been rolled back, and the
only gateway restarted while most clocks stepped back by 3 s. Release 0.2.0 passes that seed, under a looser check.

**Cause.** Not traced.

**Fix.** None yet; the bug is open.

**Test.** `expired_setpoint_stays_expired_after_rollbacks_and_clock_steps` is expected to fail.
