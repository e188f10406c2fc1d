# An IEC 104 master's clock error misordered its setpoints

- **Found by** a model tester of the command fixes, with `master_clock_misorders_setpoints.py`.
- **Symptom.** With a clock 0.6 s slow and no fault, the master's newer setpoint lost to another client's. With a clock 3 s fast, a stalled setpoint ended a newer hold.
- **Cause.** The [previous fix](stalled-tagged-setpoint-overrides-client.md) took the tag whenever it followed the newest acknowledged frame, with or without a stall, and without an upper bound.
- **Fix.** Without a stall that the N(R) shows, a setpoint is dated at its arrival. With one, a tag that also shows a delay is clamped to the bounds of the N(R). The clamping does not shorten the hold.
- **Tests.** `setpoint_of_a_master_with_a_slow_clock_is_dated_at_its_arrival`, `tag_dates_a_setpoint_within_the_bounds_of_its_acknowledgement`.
  The row of the latter that backdated a setpoint without a stall demanded the bug, and is now an expected failure.
- **Conflict.** A stall of under 1.5 s can give the same tag and N(R) as a slow clock. The case without a fault wins, so such a setpoint can override one that is
  up to 1.5 s newer (`briefly_stalled_setpoint_is_dated_within_the_concurrency_window`).
- **Cost.** If a master's clock is over 0.2 s slow and it also reads over 1 s late, its setpoint counts as stalled, like one without a tag.
- **Remains.** A clock that is fast by the whole stall gives a current tag. [A later fix](stalled-setpoint-of-unknown-age.md) leaves both cases only for the first tag of a connection.
