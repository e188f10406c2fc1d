# "Does not follow the setpoint" outlasted the override during a stop

**Found by** a model tester of the connectors.

**Symptom.** The cause stayed until the release.

**Cause.** Only a reading within half of the setpoint ended it, and a stopped site writes 0 W.

**Fix.** A reading that leaves the stuck power and is within the margin of the setpoint ends it too.

**Test.** `cause_ends_with_an_override_during_a_stop`.

**Cost and limits.** A battery that is stuck at 0 W keeps its cause during a stop, because nothing can show its recovery.
