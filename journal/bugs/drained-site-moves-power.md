# A drained site commanded its battery to 800 kW

**Found by.** The model tester "connectors".

**Symptom.** After a technician's local test at 800 kW, the drained site wrote that power and ramped it down.

**Cause.** A drain was only a ramp of the offer. The offer of a stuck battery is its reading, and the next ramp started
there.

**Fix.** Once a site has left, it writes only the setpoint for 0 W, and its estimator ignores the readings. Power that
flows anyway is offered for the others to cover, and does not reopen the drain. The write keeps the correction of the
inverter's offset, which the fleet would otherwise deliver uncovered.

**Test.** `drained_site_writes_zero_during_and_after_a_local_test`.

**Cost and limits.** None known.
