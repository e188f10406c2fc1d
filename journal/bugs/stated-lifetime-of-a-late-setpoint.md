# A gateway stated the whole lifetime of an old setpoint

**Found** by a model in the simulator, seed 700211, once `setpoint_expiry` no longer exempted sites without the fleet time.

**Cause.** A gateway that accepted a setpoint 7 s after its issue forwarded it with its whole lifetime. Nodes with the fleet time end it by
the signed times, but a site without it held it 7 s too long. Such a site writes 0 W, so no power moved.

**Fix.** The gateway subtracts the setpoint's age, by the time at which it has admitted it. My first version used the node's fleet time, which a
rebooted gateway lacks: seed 730098.

**Test.** `gateway_states_only_the_lifetime_that_a_submitted_setpoint_has_left`.

**Cost.** None.
