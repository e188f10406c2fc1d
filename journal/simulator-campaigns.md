# What the random fault campaign draws, and what it found

## Problem

The promises must hold under any mix of faults, and scripted scenarios contain only the mixes that
their author thought of. A campaign is useful only if a failure means a defect, so the generator
must stay inside what the promises cover while it draws everything that they do cover.

## Decisions

**A seed is a scenario directory.** Everything that a campaign draws is expressible in the scenario
format, and everything else (clock origins, drift, power loss, commit latency) derives from the
simulation's seed in every run. A failure is then reproduced by the ordinary command, and the same
directory can be given to `scenario run`. The cost is that one link cannot be cut alone; flapping
comes from repeated node faults and from loss bursts, which act per link and direction.

**Small fleets.** 5 to 24 sites cost about 0.35 CPU seconds per seed. They also have the bridges,
leaves and lost majorities that 4,000 sites almost never have.

**Faults come in bursts 14 to 18 s apart.** P1 allows 10 s after a fault, so a continuous stream of
faults would never be judged.

## Wrong guesses in the generator

| First version | Effect | Now |
|---|---|---|
| Wipe any set of sites | 25 of 200 seeds broke `saved_records_never_change`; P4 does not cover the loss of both copies within an interval | No two neighbors lose their disks: 0 of 400 |
| The operator submits every 10 s only | A gateway outage across a submission made the 10 s deadline unreachable | It repeats until the setpoint is acknowledged, as the real client does. The runner was changed too |
| Loss bursts are background noise | A burst of 1 s on a bridge is a partition that the checkers did not know of: 10 of the 13 seeds in 400 that broke `islands_idle` had such bursts | Each split that a burst causes is listed as a `partition` fault: 1 of 400, measured together with a change of the ramp timing |

Dropping the long bursts, or exempting those seeds from the power rules, would have been simpler,
but the stalled fleet below first appeared in two seeds with bursts.

## Defects found

| Symptom | Cause | Fix |
|---|---|---|
| The fleet fell to 0 W for 10 s or more after a short pause and a second fault | Every new epoch restarted the retransmission timer. Once a pause had inflated the round-trip estimate beyond the epoch period, the timer never expired, so a dead peer was never detected | New frames cannot starve the timer |
| The check lane failed with no fault at all, in 4 of 400 seeds | A node declined an epoch that predated its start, and then joined it through a later offer. Its reordered `Cancel` reached a peer that had already committed | A decline is final |
| Sites connected through two gateways were judged as islands | The checker's mesh lacked the links between gateways | The checker has them |
| Status showed megawatts that no meter showed, in about a quarter of the seeds | Sites read their meters up to 1.25 s apart while they ramp against each other | Each site aligns its reading to the time of its offer |
| A bias of 1 to 2% for up to 15 s, in 12% of the seeds | Sites started their ramps when the wave arrived | Ramps are timed from the start of the epoch |
| Metered energy was lost, in 13% of the seeds | Chiefly: the meter's baseline existed only in unsynchronized checkpoints until the first statement | The baseline survives power loss |

Only the check lane stood between the second defect and a wrong total. No run has produced a wrong
adopted sum.

## The first 10,000 seeds

211 failed, none with a wrong sum. The largest classes were `power_tolerance` (79), `fair_share` (57),
`metered_energy` (33) and `truthful_status` (29, see `status-metered-power.md`). These demanded what no
system can do, so the model or the rule was replaced:

| Seeds | What happened | Replacement |
|---|---|---|
| 271, 1562 | Every process died just after a setpoint was acknowledged | The operator renews a setpoint that no running process has. The real client renews always, which in the simulator would hide a failed flood |
| 95 | A derate first bound long after it began, and the 10 s ran from an unrelated event | The first contact with the derated limit, per site and direction, is a fault event. Later contacts are not |
| 6937, 6975, 7225 | A gateway with no watermark and a wall clock 3 s behind accepted a replay | That gateway's lag is added to the limit, for that setpoint only |
| 1583 and 6 more | Removing links left groups of sites that only gateways connect, and gateways hold no records | Such a group's net balance may be carried. The seeds stay, because they are good tests of dispatch |
| Most with `fair_share` | A balancing site died and kept its power for 2 s, which no live site can know. The tolerance assumed that it carried only its share of the net power | 3 s of its own power are allowed, until the first clearing with every site |

The first guess for the last class was that sites disagree on the time of an interval's end while they
circulate 100 times the net power. Allowing 0.1 s of the circulating power left 33 of the 57 seeds
failing. Comparing statements with the battery models then showed that the connected sites' metered
energy was right to 7 Wh, while the shares were off by 400 to 1,500 Wh. That allowance was removed again.

## From 52 failing seeds to 15

[checker-reviews.md](checker-reviews.md) has the changes to the rules that these counts include. Each
row is seeds 0 to 9,999, and a seed counts once per column.

| Commit | New since the previous row | Failing | `balance_time` | Other P1 and P2 | P3 and P4 |
|---|---|---|---|---|---|
| `5d3c618` | | 52 | 13 | 13 | 27 |
| `3589de0` | Saved fleet time, meter bridging, corrections across gateways, the debounce | 40 | 13 | 16 | 11 |
| `eaa9e9c` | The narrower offset, new inner knots, battery health | 18 | 8 | 6 | 4 |
| `cf9a649` | Interrupted results, ramp timing, the share's metering delay | 15 | 8 | 5 | 2 |

The debounce removed the false exclusions, but delays every small takeover, and several seeds with a
battery fault then ended just past 10 s. They passed again once results that relieve a shortfall stopped
ramping.

## Large fleets

| Seeds | Cause | Change |
|---|---|---|
| 611002, 611103, 611111 | Status showed the leased result. One that has lost sites waits for their lease, so status was up to 16 s old | The initiating gateway shows each total at once |
| The same | An epoch takes 4 to 6 s there, and a fault voids those in flight, so the newest total can be 12 s old | On a degraded mesh the rule allows 10 s plus two round trips across the diameter |
| 611005 | [No epoch finished](gather-repair.md#resets-that-never-ended) | Fewer resets |
| "Offer was not recorded" | Not reproduced. The audit kept an idle epoch for 30 s, and a node keeps one for up to 96 s | It keeps them for 120 s |

Those seeds were not rerun. Fresh ones ran at `fb1c31a` for a fixed time, which cut off the slowest large fleets.

| Seeds | Finished | Failing | `no_swing` | `power_tolerance` | `truthful_status` | `metered_energy` | `saved_in_time` | `balance_time` | Other |
|---|---|---|---|---|---|---|---|---|---|
| Small, 800000 to 819999 | about 19,500 | 625 | 576 | 14 | 27 | 11 | 1 | 7 | `islands_idle`: 804392 |
| Large, 820000 to 820299 | 202 | 28 | 7 | 9 | 6 | 1 | 6 | 1 | `adopter_counted`: 820007 |

No honest site was named. One was [suspended](audit.md#an-honest-site-was-suspended), in 800319.

- In 820007 the audit rejects 70 of 183,559 results, the first in epoch 0 of a site's term. Two islands probably drew the same
  31-bit rank, which the audit takes for one term. That is not confirmed.
- In 810802 a gateway without a majority showed a total that omitted a live, balancing site. The leased result had hidden such
  totals. Only 7 of the 27 small status seeds fail on an earlier build, although any change redraws marginal seeds.
- The rest is not diagnosed. The longest excursions are in 820142 (42 s), 820076 and 813967. 820026, 820100 and 820125 compare
  the power with the wrong setpoint. 811331, 813336 and 819815 misstate 8 to 21 kWh, and in 800319 a site never saves.

## After the takeover deadline

[leases.md](leases.md#a-deadline-for-takeovers) has the changes. No seed of the second row was used to develop them.

| Commit | Seeds | Failing | `no_swing` | `power_tolerance` | `balance_time` | `truthful_status` | `islands_idle` | `metered_energy` |
|---|---|---|---|---|---|---|---|---|
| `1ad173d` | 0 to 2999 | 68 (2.3%) | 54 (1.8%) | | | | | |
| `27bd510` | 900000 to 909999 | 203 (2.0%) | 131 (1.3%) | 31 | 26 | 15 | 5 | 3 |

No invariant broke, and no honest site was named or suspended. The classes below come from the scenarios' settings, not from traces.

- Of the swings, 49 have bursts of 1 s, 29 a battery that is derated, silent or ignores its setpoint, 15 a site that can only receive, and 21 more
  have round trips from 200 ms.
- 25 of the `balance_time` seeds have round trips of 300 ms, where sites offer no counterflow. The rule exempted most of those at `1ad173d`.
- 24 of the `power_tolerance` seeds have 300 ms with reordering, which the rules do not count as degraded but the sites measure as slow. They first
  appeared with the delay of handovers without counterflow, which is suspected. That was not bisected.
- The rest is not diagnosed. In 902702 an island delivers 2.1 MW.

No fresh large fleets finished a campaign. These were rerun singly, on builds before the last changes:

| Seeds | Finding |
|---|---|
| 820007 | Passes. The audit now tells terms apart by their initiator too, but the run was also redrawn, so the collision of ranks stays unconfirmed |
| 820142, 820076 | Still off for 42 and 27 s. Most sites are down and links lose datagrams in bursts of 1 s, so the remainder is nearly a tree. Epochs take 4 to 7 s, and their site counts vary widely, probably by chains of withdrawals |
| 820026, 820100, 611002 | Status compared a round of 4 to 7 s with a newer setpoint. It now uses the one of the round's time; the seeds were not rerun |
| 820125, 611002 | An island misses the balance deadline, and a site saves 20 s late. Not diagnosed |

## After the count of withdrawals

[leases.md](leases.md#failures-by-invariant) has the changes. No seed below was used to develop them. The build had all of them, but
lacked the last few other commits before `78e68fc`.

| Seeds | Failing | `no_swing` | `power_tolerance` | `balance_time` | `truthful_status` | `islands_idle` | `stay_in_band` | `metered_energy` |
|---|---|---|---|---|---|---|---|---|
| 920000 to 929999 | 117 (1.2%) | 54 | 10 | 36 | 14 | 1 | 1 | 3 |

No invariant broke, and no site was named or suspended. One seed raised a false alarm of a lie. By the scenarios' settings, not by traces:

- Of the swings, 27 have a battery that is derated, silent or ignores its setpoint, and 21 more have bursts of 1 s.
- All `balance_time` seeds have round trips of 300 ms. Whether the rise from 26 is chance was not tested.
- The energy seeds are 920516, 922116 and 927903. They also fail `restart_counts_energy_once`.

A campaign of 24 large fleets, from 830000 and on an earlier build, was stopped unfinished after 70 CPU minutes. Two seeds had failed, both by
old figures in status. 830012 passes now. 830002 led to [a change of the gather](gather-repair.md#a-subtree-that-loses-its-root), and was not rerun in full.

## A second look at the remaining failures

At `7e89a26`, 48 of the seeds 920000 to 923999 fail: 22 `no_swing`, 16 `balance_time`, 5 `power_tolerance`, 4 `truthful_status` and
2 `metered_energy`. These were traced, and none is fixed:

| Seed | Finding |
|---|---|
| 921232, 922712 | Under bursts of 1 s and with no fault, one total has 3 of 22 sites, or 0 of 23, and no withdrawals. The epochs before it were late, so the takeover's deadline has passed and it is leased at once. The omitted sites still deliver: 11.6 of 5.1 MW for under 1 s in the first |
| 922891 | 0 of 5.3 MW for 15 s, under a lease with a gateway majority. Every running site has an empty disk, and such a site stays out of service until settlement has enrolled it. One gateway is wiped and one paused, so probably the log cannot answer. Status shows the shortfall |

Of the 22 swings, 9 have an active battery fault, and 11 others lose datagrams in bursts of 1 s.

| Fresh seeds | Build | Failing |
|---|---|---|
| Large, 840000 to 840013 | `7e89a26` | 0 of 14. One raised the false alarm "Epochs do not finish" |
| Small, 950000 to 950999 | Shortly before `7a9272a`, with its change | 6 of 1,000: `no_swing` 950428 and 950850, `power_tolerance` 950294 and 950969, `balance_time` 950639 and 950765 |

No change between the two builds addressed these classes, so the lower rate is probably chance. On the later build, a 50/50 partition of 4,000
sites with round trips of 200 ms breaks `no_swing` for 0.15 s, from 3 s after it heals: at most 183.1 of 180 MW. It passes at `7e89a26`.
The two runs differ from 0.11 s on, long before the fault. That was not bisected.

## After the status rewrite

At `7a9272a`, 35 of the seeds 3100000 to 3102999 fail: 17 swing, 8 miss the tolerance, 7 balance late, 6 have a wrong status row, and 3101078 states
1.4 kWh too much charge up to an interval. Some break two rules. None was diagnosed. No site was named or suspended. The status rate is
four times that of the 4,470 seeds in [status-metered-power.md](status-metered-power.md), so the rewrite has not clearly lowered it, although its rule is stricter.

## The models and the draws in detail

| Part | Model |
|---|---|
| Start-up | Processes start within 1 s of each other, 15 s before time 0, or earlier on slow links |
| Clocks | Each process has its own monotonic origin (1 hour to 10 years) and rate (±50 ppm) |
| `kill` | The restart gets new entropy and a new clock. Half of the kills are power losses, which also reboot the machine |
| `pause` | The socket queues up to 256 datagrams, which the process reads when it resumes |
| Disk | A ledger's writes take time, and a kill can cut them off |
| Battery | The [battery simulator's](../docs/batteries.md) model, with SunSpec's resolution |
| Operator | That of [a real run](../docs/running-scenarios.md#a-run). It also replays its last two setpoints to every restarted gateway |

Computation takes no virtual time, and bandwidth is unlimited, so response and recovery times are those of
unloaded hosts. Sockets, SQLite, Modbus and HTTP are not simulated, and stops and manifest updates only in a scenario with limits or a baseline and in the
[command campaign](../docs/simulator.md#the-command-campaign).

| Drawn | Values |
|---|---|
| Fleet | 5 to 24 sites, or 2,500 to 4,000 with `--large-fleets`, of which a few may never run. 1, 3 or 5 gateways, and any kind of mesh, sometimes with 40% of the links removed. Sometimes one site is full, empty, one-directional or 50 times larger |
| Network | Up to 5% loss, also in bursts of up to 1 s; round trips of 4 to 300 ms; jitter, duplication and reordering |
| Faults | In 110 s, four bursts of up to four overlapping actions, on one node up to all of them. An action may flap, or last into a later burst. Any sites may lose their disks, and one gateway of three or more |
| With `--settlement` | Most faults strike during a clearing. Whole neighborhoods lose their disks, also inside partitions. Meters are reset, and the price changes in every interval. Only P3 and P4 are judged. The interval is 10 or 20 s; `--long-intervals` makes it 45 or 60 s, for the slower clearing that the default interval has. `--inlets` gives the fleets [inlets](../docs/settlement.md#inlets) |
| With `--relinks`, also beside `--settlement` | Two to five revisions that each move up to 80 links, often next to a fault or a clearing. Fleets with bursts of loss get none |
| With `--schedule` | No wrong clocks, and a [schedule](../docs/schedule.md) whose steps often meet a fault. The setpoints are offsets, and 3 fleets in 10 have none |
| With `--limits` | Up to five [caps](../docs/limits.md) from 0 to half of the rating, often next to a fault. Most fleets start far from the band, and half have imperfect inverters |
| With `--zones` | Up to six nested [zones](../docs/zones.md) with limits from 0 to twice their ratings, up to four changes by the operator, and often an outage that outlasts its sites' envelopes. Half of the fleets have imperfect inverters, a sixth `diffuse`, and some a cap |

The command campaign runs the production client, admission, stop and baseline services and manifest updates. The second command lists the faults,
commands and answers of seed `S`.

| Drawn | Values |
|---|---|
| Fleet | 5 to 10 equal, balanced sites, and 1, 3 or 5 gateways |
| Faults | Two bursts of 30 s with partitions, pauses, kills, lost disks and reboots. Rebooted machines have clocks that are wrong by 3 s to 57 years. Fewer than half of the sites lose their disks, and one gateway of three or more |
| Commands | About 25 setpoints, stops, releases and hand-backs. Each has a client of its own, which may act as the IEC 104 station, and may have a wrong clock, a slow or failing connection, a removed key, or only some gateways. In half of the seeds, some setpoints are offsets, and about 7 schedules are imported |
| Revisions | Operator keys are added and removed, and gateways rekeyed |

The checker sees only what the clients sent and got back, and the batteries' power, in true time. A delivered command
gets 5 s to take effect, and the fleet is *calm* from 15 s after the last fault. Wrong clocks excuse nothing.

| Rule | Statement |
|---|---|
| `stop_holds` | Every battery idles from a delivered stop until a later release with a valid key. In a calm fleet, a stop that one gateway has stored suffices |
| `release_ends_stops` | A calm fleet shows no stop that was refused, or that a delivered release has seen |
| `expired_setpoint`, `refused_setpoint`, `superseded_setpoint` | No site delivers such a setpoint |
| `removed_key` | No site delivers a setpoint that was given after a gateway majority and most sites had its key's removal |
| `manual_control` | No site delivers a station's setpoint that was given after a delivered manual one, until a later hand-back |
| `setpoint_followed` | A calm fleet without a stop delivers the newest setpoint within 1% after 10 s |
| `ended_schedule` | No site delivers a schedule that was refused, or after a later one, a later stop or the removal of its key |
| `overridden_offset` | No site delivers an offset that was given while a delivered plain setpoint still holds |
| `schedule_followed` | A calm fleet that has the time delivers the newest schedule plus any offset, unless a plain setpoint overrides them |
| `order_delivered` | A calm fleet delivers a stop, a release or a schedule that no other command meets |

By default `batteries.csv` is thinned to about 10 million rows, and P2 is judged only in periods that contain two samples.
