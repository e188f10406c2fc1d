# Regulation took healthy batteries out of service

**Found by.** A model tester of the area "dispatch".

**Symptom.** Under a zero-mean signal, 3 of 5 batteries with whole-point readings left service and never returned.

**Cause.** The error of the assumed efficiency accumulated until it looked like 1.5 points without a change of the
reading.

**Fix.** The filter keeps the least rise and the least fall that hold at every round-trip efficiency from 60 to 100%.
Power within 1% of the rating does not count, because standby consumption had the same effect. Losses behind a reading
that is really stuck are then no longer detected, so the drift at the assumed efficiency narrows the charge limits
instead. A bound that only widens with the throughput was rejected, because it would also hide a later one-way movement.

**Test.** `cycling_within_one_step_is_reliable_at_any_efficiency`,
`standby_consumption_does_not_make_the_level_unreliable` and `losses_behind_a_stuck_level_do_not_pass_the_owner_limit`.

**Cost and limits.** A stuck reading under zero-mean regulation stays in service until the battery moves 1.5 points in
one direction.
