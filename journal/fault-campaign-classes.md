# The causes of the fault campaigns' failures

A model ran 3,000 fresh general seeds from 12000000 at `c2cc66a1`, and 1,000 with `--inverters` from 12100000, with the later change for ramp-limited sites too.
44 and 125 seeds failed. No invariant and no energy rule was broken, and no site was named, suspended or cut off.

**Method.** Each failure was rerun with one factor removed at a time: all faults, battery faults, ramp limits, delays of the inverters, meter noise, unequal levels and slow links.
The first removal under which it passed gives its class. That can also pass by a redraw, so about 30 failures, among them most wrong statuses, were traced in the battery powers as well.
Most reruns used a build from an hour earlier, with nearly the same failing seeds. Every class is open, with a row in the README.

| General: cause | Rules | Seeds | Expected failure |
|---|---|---|---|
| Round trips of 300 ms, also without a fault | `balance_time` | 15 | `round_trips_of_300_ms_balances` |
| A lost balancing flow on slow links or in bursts of loss | `no_swing` | 10 | `lost_balancing_flow_on_slow_links` |
| A battery silently derates, ignores its setpoint or falls silent | `no_swing`; `truthful_status` once, in an island | 9 | `silent_derate_of_a_balancing_site` |
| Sites time their ramps differently on slow or jittery links | `no_swing`, `power_tolerance`, `truthful_status` | 4 | `balancing_ramps_on_slow_links` |
| Most sites lose their disks | `power_tolerance` | 2 | `after_most_have_lost_their_disks` |
| A restart while the battery is silent | `saved_in_time` | 2 | `site_that_restarts_in_a_battery_outage` |
| A slow return to service on slow links | `power_tolerance` | 1 | `restarted_sites_on_slow_links_return` |
| An entry site returns alone | `saved_in_time` | 1 | `entry_site_that_returns_alone` |

Two inverter seeds break two rules.

| Inverters: cause | Rules | Failures | Expected failure |
|---|---|---|---|
| Ramp limits after a fault | `no_swing` | 37 | `lost_ramp_limited_site_stays` |
| The same, or a superseded ramp | `power_tolerance` | 21 | `meet_the_deadline_after_faults` |
| Ramp limits without a fault | `power_tolerance` | 20 | `setpoint_that_supersedes_a_ramp` |
| Slow inverters or links after a fault | `no_swing` 19, `power_tolerance` 1 | 20 | `slow_inverters_replace_a_lost_balancing_flow` |
| A battery fault | `power_tolerance` 8, `no_swing` 3 | 11 | `meet_the_deadline_after_faults`, `silent_derate_of_a_balancing_site` |
| Slow inverters without a fault | `no_swing` 2, `power_tolerance` 1 | 3 | `stay_within_the_commands_without_faults`, `meet_the_deadline_without_faults` |
| Meter noise of a dominant site or of batteries out of service | `truthful_status` | 4 | `meter_noise_of_a_dominant_site`, `meter_noise_of_tripped_batteries` |
| Status leads or trails slow inverters | `truthful_status` | 3 | `status_states_the_power_of_field_inverters` |
| A battery fault that the readings show late | `truthful_status` | 3 | `silent_derate_behind_a_slow_register` |
| A lost site ramps down unmetered | `truthful_status` | 2 | `lost_site_that_ramps_down` |
| The command is lost during a ramp | `islands_idle` | 2 | `loses_the_command_during_a_ramp` |
| An offset at a site that may not charge | `islands_idle` | 1 | `offset_of_an_inverter_that_cannot_charge` |

One inverter seed, 12100057, raised the grid meter's alarm: a mismatch after a battery fault was still unrefuted when lost sites ramped down 10 s later
(`ramp_limited_sites_raise_no_lie_alarm`). Restarting that timer at each loss would let a liar suppress the alarm by restarting.

## Seeds of other campaigns

| Seeds | Cause | State |
|---|---|---|
| 800103 | A restarted gateway stated the whole lifetime of its stored setpoint | [Fixed earlier](bugs/expired-setpoint-after-rollbacks.md): 0 of 60 draws fail, and 23 of 30 with that fix reverted |
| 821040 | Reports for a new and an old command did not cancel | [Fixed](bugs/status-after-a-setpoint-while-balancing.md) |
| 821162 | Restarted gateways compare with the last setpoint that they know | `shortfall_refers_to_a_setpoint_that_only` |
| 822232 | Sites of a deep island misjudge the age of announcements by up to 74 ms | `deep_island_starts_balancing` |
| 821182, 822324, 822692 | A slow return to service on slow links | `restarted_sites_on_slow_links_return` |
| 12001996, before a redraw | After a briefly ignored setpoint, a site delivered 1.7% too much until its ramp ended | `known_issue_ramp_hides_a_gain_error` |
| 611002, `--large-fleets` | A lattice of 3,218 sites saves late after mass faults. The run also raised "Epochs do not finish" and had a wrong status row, which were not traced | `deep_mesh_of_thousands_saves` |
