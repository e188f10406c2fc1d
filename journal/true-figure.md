# Counting every setpoint, and bounding a fault's cost

## Problem

With 4,000 sites on 40 machines and a crash every 5 s, the report of 0.3.0 gave a p99 response of 0.23 s. It counted 43 of 74
setpoints: it omitted each one that a recovery overlapped, and cut an unfinished response off at the next setpoint. Over all of them
the p99 was 3.4 s. In that run a reversal took the whole fleet to 0 W three times, and P1 passed, because its rules allowed any
power between the commands for 10 s.

## The figures

| Option | Outcome |
|---|---|
| Keep the responses during a recovery as a second figure | Removed. The split hid where the time goes, and it depended on a guess of which excursion belongs to which fault |
| The response time alone | It is no latency: a fault 1.9 s after a setpoint that costs 0.1 s gives 2 s. So the time outside stands beside it |
| Give each second outside to the latest fault event | Rejected by reasoning. A dead site's power ends seconds later, so a crash in between would take a mass fault's time |
| Give it to every event of the last 5 to 10 s | Chosen. It can only overstate. Under constant churn the events share their time, so read the time within tolerance there |

## The rules

Four rules judge every 10 ms sample after a setpoint's settling time. Their difficulty is the lost sites' net power, because
`batteries.csv` has one row a second.

| Option for that power | Outcome |
|---|---|
| The rows alone | A false alarm in the first run at 1,000 sites. 100 paused sites delivered 13.1 MW, and about 20.7 MW for 0.2 s, because those that charged reverted first. The rows showed 18.2 MW |
| Each site anywhere between its two rows | Sound, and useless by calculation: while a fleet balances, a tenth of it has a gross power above the command, so the drop to 0 W would pass |
| A trace per lost group, every 10 ms | Not built. Groups follow from the topology, which the batteries do not know |
| One step per site and second, at the time that explains its energy | Chosen. It needs no new trace, and a lag can only lower its peaks. Two alarms that remained at 200 sites were traced, and both break the promise as worded |

- Each group that was lost together adds its own cost. The net power of all lost sites could cancel while their errors do not.
- Outages of a site that follow each other within the deadline are one loss. Otherwise 40 stalls of a host would allow 40 times its power.
- "The instant that keeps the absolute power lower" is checked by its effect: the magnitude may exceed the command's only by what the lost sites explain.
- The runner records stalls with a thread at the default priority. At the sites' priority it would also record their own load,
  and excuse a drop that a settlement causes.
- The promise leaves out two errors that no survivor can prevent: a balancing ramp that the lost sites stop mirroring, and lost power that
  swings through zero as timers expire at different times. `lost_share` follows the wording, so both can break it.

## The protocol of 0.3.0

Commit `9a5733ec`, whose dispatch is that of 0.3.0. Simulated, 1,000 sites, ideal inverters with exact timers. A site is four times
the share that it is of 4,000, so single crashes leave the tolerance more often here.

```sh
nexbridge scenario workload calm churn harsh mobile crashes-reversals crashes constant battery-loss --sites 1000 --seeds 3801-3805
```

| Reversals (500) | Response: p50, p90, p99 (s) | Outside: p99 (s) | Worst error | Within tolerance | Runs of 5 that break `lost_share`; `power_tolerance` |
|---|---|---|---|---|---|
| `calm` | 0.16, 0.17, 2.20 | 1.98 | 8% | 97.7% | 5; 0 |
| `churn` | 0.20, 3.05, 5.55 | 4.48 | 102% | 71.8% | 5; 0 |
| `harsh` | 1.16, 5.95, 15.55 | 15.46 | 115% | 60.2% | 5; 5 |
| `mobile` | 1.91, 12.07, 22.90 | 22.21 | 140% | 48.1% | 5; 5 |
| `crashes-reversals` | 5.89, 20.19, 58.76 | 53.92 | 34% | 15.5% | 4; 5 |

| Constant command | Outside per fault: median, longest (s) | Worst error | Within tolerance | The same runs |
|---|---|---|---|---|
| `constant`: 13 kills; 14 pauses; 13 partitions | 2.10, 3.33; 2.14, 2.58; 2.03, 2.63 | 100% | 92.6% | 4; 0 |
| `battery-loss`: 40 kills | 2.90, 3.65 | 64% | 90.0% | 0; 0 |
| `crashes` | | 15% | 46.5% | 0; 2 |

Restart waves are the worst case: a batch is lost about every 1.3 s, and the median one is followed by 6.2 s outside. Even the calm p99 is
2.2 s, because one crash a minute delays more than 1% of the setpoints. Returns under a constant command cost nothing.
Of the general campaign's seeds 0 to 39, 12 break a rule on a fault's cost, and none another rule.

On real processes, two demos of 500 sites on 4 shared cores both broke `calm_tolerance`. One was outside for 5 samples, by an error of 1.1%.
The other was overloaded during a settlement, and broke `power_tolerance` and `metered_energy` too. Neither recorded a stall.

## The simulator's speed

A run of a workload at 1,000 sites takes about 100 CPU seconds in a build without LTO. The profile is flat: in a campaign, curve arithmetic has 16%,
the lease timing 6%, and the simulator's own code under 5%. So nothing in the simulator was changed. On 4 threads about a fifth of a shared run is spent at the
barrier, which is why `scenario workload` gives each thread its own seed where it can.

## How each rule is measured

| Rule | Details |
|---|---|
| `power_tolerance` | Neither a repeated setpoint nor a later fault extends a deadline. A derate also counts as a fault when its limit first binds. Ramp limits need the least time in which any split reaches the sum. The report also gives the verdict without the allowances for a degraded mesh and for balancing field inverters |
| `no_swing` | A superseded command leaves the range at its successor's deadline. On a mesh that is not degraded, the rule applies under a constant command with working ideal batteries. For 3 s after a stall in `stalls.csv` or `core_stalls.csv`, neither it nor the delivered power of `truthful_status` is judged, and an excursion that starts then has the deadline of `power_tolerance` from the stall. The rules on a fault's cost ignore `core_stalls.csv` |
| `lost_share` | Sites count as lost from each start and end of their outage until that event's deadline, and so do those in `stalls.csv`. A site that is killed or paused within an island counts again, without a share of the command. The costs of groups with powers of the same sign add up. Between two rows of `batteries.csv`, a site is taken to step once, at the time that explains its energy. A faulty battery counts with its rating until the deadline of each event, and so do sites whose links lose over 5%. So does every lost site in a thinned trace, which therefore cannot pass |
| `survivors_follow` | It is judged at the rows of `batteries.csv`. The survivors may leave to the lost sites what those deliver beyond their own share |
| `no_early_takeover` | The magnitude of the power exceeds the command's by no more than the lost sites explain: by the end of their opposing power, a power beyond their share, a fall of the command, or a balancing ramp that they no longer mirror |
| `calm_tolerance` | It applies from 10 s after a fault event. This rule and the three above do not apply on a degraded mesh, or until 10 s after such a loss at a gateway or half of the sites |
| `islands_idle` | A link works unless an end is dead or paused, or one direction loses every datagram. Stopped sites must idle too |
| `announced_steps`, `announced_recovery` | Every rule takes the sum of the layers as the command, with an announced change from 0.25 s before its time. Under the reference conditions, a step of the schedule is within the response's tolerance 0.05 s after its time, unless a fault or another change is near. The recovery is within its limit, and announced three quarters of its lead ahead unless a fault intervenes |
| `circulation_cap` | The lesser of the summed discharge and charge power is within the cap, from when a status calls it delivered. Whatever status says, that holds after 3 s in a calm reference fleet, and after 25 s with a gateway majority plus the inverters' ramps. The rule allows for [what no cap bounds](../docs/limits.md#what-the-cap-does-not-bound), and counts a reversal as 10 s longer near a fault. After a cap that cuts flows, only P1's deadline judges the fleet's power, for 3 s in a calm reference fleet and for 10 s otherwise |
| `zone_limits` | No zone's net power exceeds the manifest's limits, nor the operator's from the same times as a cap. It is judged every 10 ms in the simulator, and every second on real processes. It allows for [what no limit bounds](../docs/zones.md#what-a-limit-does-not-bound) |
| `truthful_status` | Rows are at most 5 s apart. From 10 s after a fault, they are at most 10 s old, the unreachable capacity is exact, the shortfall uses the command at the measurement, and the power was true at some time since the stated age |
| `only_liars_named` | The audit names or suspends no honest site, and cuts no link between two. For 60 s after a lie begins, power and status are not judged |
| `balance_time` | The mean is weighted by capacity. Each membership change restarts the deadline, and a site with a battery fault is exempt. The central dispatcher is a max-flow bound that knows every future command |
| `stay_in_band` | Before its deadline, a fleet that has touched the band may exceed it by 0.05 points |
| `no_circulation` | Throughput over any 5 minutes is at most 1.02 times the command's, plus the least tolerance |
| `saved_in_time` | The time does not count while too few restarted gateways have heard from all others |
| `matching_copies`, `saved_records_never_change` | They cover every copy that was ever saved, also on a lost disk |
| `metered_energy` | Cumulative energy, without approved adjustments, equals the model's within 2 Wh plus 1.5 s of the site's power, plus what a meter reset destroyed since the last reading on a surviving disk. It includes the standby energy from the opening receipt to time 0. Without `openings.csv`, that may be any part of the net energy until time 0. An interval's end in a fault of the registers counts only if the battery was silent, and the statements reach its return |
| `fair_share` | Without faults, the share index is within 1% of the fleet's energy, plus 1.5 s of its power per setpoint and boundary |
| `neighbor_counterparties` | It does not apply under bursts of loss, on links slower than mobile ones, or to intervals below 10 s. A clearing counts as free of faults if none strikes until 10 s after the interval's end, or up to 17 s for intervals above 30 s |
| `records_survive_disk_loss` | A site has its saved records again once it has been connected for 30 s |
| `complete_traces`, `no_unexpected_exit` | The traces cover the whole scenario, and no process exits without an injected fault |

A period out of tolerance belongs to a recovery if it begins within 3 s, or within 10 s and before the next
fault or setpoint change. One that begins with a setpoint change must also be 25% longer than any without a fault.

The settling time is in proportion on links between the reference and mobile ones. The worst error is a share of at least 100 times the least tolerance.

| File | Content |
|---|---|
| `report.json`, `report.html` | Verdicts, the first five violations of each rule, and the figures. The page adds plots and needs no network |
| `power.csv` | The battery models' summed power, every 10 ms |
| `gross_power.csv` | On one host, the sum of their powers' magnitudes at the same times |
| `zone_power.csv`, `zone_deliveries.csv` | Only from the simulator: the extremes of each zone's power in every 100 ms, and when a gateway first called a limit delivered |
| `batteries.csv` | Each model's power, charge and net energy, every second. The checkers hold it in memory, so thin it in long runs with `--trace-interval` |
| `offsets.csv` | Each site's secret charge offset |
| `openings.csv` | Only from the simulator: the range of each model's net energy until its site stored an opening receipt |
| `recovery.csv` | `time_s,announced_s,power_w`: each value of the charge recovery, and when the status first showed it |
| `setpoints.csv`, `limits.csv`, `zone_limits.csv`, `faults.csv`, `gateway_links.csv` | The input with its real times, and the gateways' entry sites |
| `stalls.csv` | Only from real processes: the periods in which a sleeping thread of the runner woke at least 50 ms late, as pauses of that host's sites |
| `status.jsonl`, `exclusions.csv` | A gateway's status once a second, and the sites and links that the audit has cut off |
| `records.csv` | Each site's copy of each record, `saved` or `pending`. Positive amounts pay `site_a`, and `site_b` may be `pool` |
| `saves.csv` | Every copy that any disk held, and when it was saved |
| `statements.csv`, `headers.csv` | Each site's position after all adjustments, and the public terms, per interval |
| `adjustments.csv` | What each adjustment has changed in each interval, and where it was filed |
| `resources.csv`, `run.json` | CPU, memory and traffic per site, and the run's counters |
