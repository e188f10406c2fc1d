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
