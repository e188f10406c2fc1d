# Four commits weakened tests

**Found** by a model that reviewed the changes to tests.

**How it showed.** One test passed if any of five epoch phases did. Others lost delays, seeds and a fleet of 100 sites. Two expected failures
were replaced by tests that checked one site at one interval boundary, and a single sample within the tolerance.

**Cause.** Changes of the traffic redraw every simulated run, and the tests were adapted to the new runs.

**Fix.** The earlier cases are back beside their replacements. The product is unchanged.

| Test | Result |
|---|---|
| `status_of_a_slow_mesh_shows_lost_sites_before_their_lease_ends`, at its original phase | Passes |
| `reversal_that_reaches_both_sides_of_a_split_is_delivered_only_once`, `setpoint_that_closely_follows_a_split_is_delivered_only_once`: delays from 0.5 s | Pass |
| `small_island_whose_balancing_exceeds_the_command_stops_before_its_takeover` | Passes at its one phase |
| `balancing_island_returns_over_mobile_links_within_the_tolerance`, with seeds 25 and 26 | Passes |
| `sites_with_field_inverters_state_their_true_energy`, for every site and interval boundary | Passes |
| `setpoints_that_supersede_a_long_ramp_are_late_under_a_central_dispatcher_too`: power stays within 1% from 9 s after each reachable setpoint | Passes |
| `balancing_flow_of_a_large_island_does_not_exceed_the_command` | Expected failure |
| `field_inverters_meet_the_deadline_of_a_setpoint_that_supersedes_a_ramp` | Expected failure |
| `sites_with_field_inverters_state_their_energy_after_faults`, `restarted_sites_with_field_inverters_count_their_energy_once` | Since replaced by `energy_rules_accept_the_standby_energy_of_field_inverters`. They were expected failures, [caused by the rule](bugs/power-10-field-inverters.md) |
| `half_of_the_sites_save_in_time_after_a_blackout`, which is new | Expected failure |

**Cost.** Test time only.
