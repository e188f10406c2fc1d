# A late reading moved energy to the next interval

**Found** twice on overloaded hosts, by `metered_energy`. With 12 real sites, intervals of 5 s and a battery server that stalls for 1.4 s at random
times, 17 of 212 interval ends were off by over 1.5 s of the site's power, and by up to 2.1 s. Stalls of the sites alone gave at most 1.4 s.

**Cause.** An interval ended at its last reading. Polls are up to 1.25 s apart, so a stall of 0.25 s sufficed. A response that had waited in the
socket also counted as current. Only a gap of over 3 s kept the interval open, and then all of its energy went to the earlier interval.

**Fix.** A reading states the time since its request. An interval whose last reading may be older than 1.3 s waits for the next one, and the two divide
the energy by one step of the power. The same run then had none of 216 over 1.5 s, and at most 1.2 s. Devices that need 1 s between requests
get the same division instead of a mark on every interval.

Dividing at every interval's end would remove the remaining 1.25 s. But each receipt would then wait for a poll, whose time depends on the charge level.

**Tests.** `stall_at_an_interval_end_moves_no_energy_to_another_interval`, `device_with_a_long_request_cycle_is_billed_by_interval` and
`registers_follow_one_step_of_the_power`.

**Open.** The receipt that does wait shows when the late reading arrived, as after a battery's outage.
