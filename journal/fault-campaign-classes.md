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

## The exceptions to the promises, with their frequencies

The campaigns are of several builds before release 0.4.0. The [known issues](../docs/known-issues.md) have the current figures.

- A fault costs more than the lost sites' share in about 1 of 5 random fault runs on small fleets. The figures below count only the other rules.
- Of 3,000 random fault runs on small fleets, 1.5% break a rule, and 0.6% by power that [leaves that range](../docs/dispatch.md#limits). Most of
  those have bursts of loss, slow links or a battery that silently stops following.
- On mobile links, reversals during a wave of restarts can miss the deadline, with a p99 response of 14 s at 1,000 simulated sites.
  They also break `lost_share` and `survivors_follow`.
- Mass faults can break `lost_share` and `no_early_takeover` under a constant command too.
- With field inverters, [1 fault run in 8](../docs/inverters.md#limits) breaks a rule. Without faults, about 1 in 6 small fleets leaves
  the tolerance again for up to 3 s under large reversals. After a commissioning at only 20% of the rating, 1 in 32 misses the deadline.
- With zones, a new gateway majority that has at most half of the sites, or lacks one after a restart of all nodes, [delivers nothing](../docs/zones.md#what-it-costs) for up to 50 s, and a raised limit can
  wait as long after a change of the initiator. Survivors whose envelopes are below their capacity share break `survivors_follow`.
- Without commissioning, inverters with a dead time or a slow register can leave the tolerance while the fleet balances, and misstate status.
- With most sites of a large fleet down and bursts of loss, power can be over 30 s late.
- While one site's round trips exceed 0.5 s, the loss of other balancing sites can cause power well above the command for up to 8 s.
- A site that starts behind a one-way delay of 50 to 250 ms times its ramps wrongly, which shows in a small fleet that balances.
- The deadline can be missed by 3 s when a silently derated site restarts, or a large ramp-limited one crashes at full power.
- Status gives only the rating of a crashed site whose inverter is still ramping down, and not its power.
- About 1 in 900 fault runs has a wrong status row, and 1 to 2 in 100 with field inverters. A stuck battery with a slow register
  counts as delivering for up to `max_age_s`. With field inverters on mobile links, the shortfall has been up to 0.6 MW too low 12 s after a fault.
- [100,000 sites](../docs/scale.md) had wrong status rows, which omitted running sites.

Not kept: a fleet for which that dispatcher needs about 50 s can be late, by about 10 s with ideal inverters.
A site with a field inverter has stayed just outside the band for over two minutes without any fault.
Under reversals of two thirds of their rating, fleets can be [two minutes late](../docs/inverters.md#limits). With round trips above 300 ms, a fleet
does not balance at a command of zero. [Dispatch](../docs/dispatch.md#limits) gives the causes.

Not kept: a gateway majority alone is not always enough to save. A gateway that has rebooted or has an old disk takes part only
after it has heard from all others, or from a majority that commits without it. So with three, settlement stops while another one is down, until that one
[returns or is waived](../docs/gateway-log.md#recovery). Two gateway disks that are emptied in succession need
`fleet rebuild-log`. After a rebuild, an absent site [delays its neighbors' saves](../docs/gateway-log.md#recovery), and an entry site that vanished with the gateways delays all.
After a reboot of all nodes, nothing is saved until more than half of the sites are back, nor while the gateways' and the sites' clocks
[disagree](../docs/control-room.md#set-the-time).
Prices must be published again if every gateway and every entry site loses its disk.
At [100,000 sites](../docs/scale.md), 9 sites on one saturated host saved late. [Settlement](../docs/settlement.md#limits) has the other limits.

Not kept: a meter that is reset while its site is down, or shortly before its disk is lost, [loses what no disk holds](../docs/settlement.md#limits).
About 1 in 10,000 settlement fault runs, and 3 in 10,000 general ones, misstate some energy.
If a site loses its disk and no neighbor returns its readings, energy that was not yet acknowledged can get another interval's price.
That changed bills by up to 7% in short fault runs.
The rules compare net energy with the battery models; only tests check the metered throughput.
