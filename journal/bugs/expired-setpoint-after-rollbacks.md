# A site held an expired setpoint after rollbacks and clock steps

- **Found by** a model's campaign of 1,500 seeds, in the simulator only.
- **Symptom.** In seed 5301464, a site's copy of a setpoint was valid for 27.5 s beyond its lifetime.
- **Cause.** A restarted gateway floods its stored setpoint when it sees an older one. It stated the whole lifetime, whatever the age. A node with the
  fleet time also applies the signed times, but the stated lifetime is all that limits a node without it, or one whose time steps back.
- **Fix.** Both paths that introduce a setpoint into the mesh, a submission and the stored one, now compute the remaining lifetime with one function.
  The stored one counts as expired under a provisional time, which may be slow. Forwarding only shortens a stated lifetime.
- **Tests.** `restarted_gateway_states_only_the_lifetime_that_its_stored_setpoint_has_left`, `expired_setpoint_stays_expired_after_rollbacks_and_clock_steps`
- **Cost.** If only a rebooted gateway has the newest setpoint and the sites hold an older one, the fleet may idle until the next renewal.
