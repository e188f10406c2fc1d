# The station refuses a second master's newer setpoint

**Found by** a model tester of the command fixes.

**Symptom.** Two unsynchronized masters were 3 s apart, and the second one's setpoint, sent 2 s later, was refused. No release has this bug.

**Cause.** The fix of CMD-10 let the time tags alone order the setpoints of two connections.

**Fix.** A setpoint whose N(R) acknowledges a frame that the station sent after the other setpoint arrived is newer, whatever its tag says.

**Test.** `acknowledgement_of_a_later_frame_outweighs_an_earlier_tag` in `crates/gateway/src/station/order.rs`.
