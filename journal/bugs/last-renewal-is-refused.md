# The last renewal of a hold was refused as `stale_sequence`

**Found by** a model tester (connectors), as a lead.

**Symptom.** The client printed refusals for a renewal with a few milliseconds of lifetime, and `history commands` listed it.

**Cause.** A gateway recognized the copy of a setpoint that it had from the mesh only until that setpoint expired.

**Fix.** It also acknowledges the copy while the original would pass: it is the newest command, at most 2 s old, issued after
the gateway's start, and the fleet is not stopped. The copy has no effect, and `expires_in_ms` is 0.

**Test.** `copy_of_a_setpoint_that_has_just_expired_is_acknowledged_like_the_first`.

**Cost.** None.
