# A ramp-limited fleet on slow links kept its power after the command had ended

- **Found by** a model's campaign with field inverters, as `islands_idle` in seeds 12100115 and 12100126.
- **Symptom.** An island without the command ramped down to 10.7 MW, back up to 11.4 MW, and then lost only 0.2 MW a second.
  Without any fault, 7.6 MW remained 16 s after a command of 0 W. It needs ramp-limited inverters and round trips of about 300 ms or more.
- **Cause.** A site clamps its curve to what its ramp can reach, which moves even the lowest knot above 0 W at a large discharge. The next offer normally resets
  that knot to the limit. An earlier fix of this round, for sites whose ramps may be late, stopped that reset against the command, which left the knot to the slew limit.
- **Fix.** The outer knots always return at least to 0 W before the limits and the reach apply. The curves of other inverters already include 0 W.
- **Test.** `ramp_limited_fleet_on_slow_links_follows_a_falling_command_and_idles_without_its_gateways` failed without the fix.
  On real processes with 6 sites, 6.5 MW of 10.8 MW remained 15 s after a command of 0 W, and 2 kW with the fix.
- **Follow-up.** A model tester then found that the knot stayed near 0 W, so that an idle fleet offered 1% of its power in the other direction and was late for the next command.
  A late site now keeps its outer knots as they were before the reach narrowed them. `idle_ramp_limited_fleet_on_slow_links_offers_both_directions_after_a_large_command`
  failed without that. On real processes, the available power rose from 69 to 4,990 kW, and the response fell from 10.8 to 7.9 s.
- **Cost.** None.
