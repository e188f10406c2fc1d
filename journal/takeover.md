# Taking over when the lost sites stop

## Problem

With 4,000 sites on 40 machines, reversals every 2 s and a crash every 5 s, release 0.3.0 had a p99 response of 3.4 s over all setpoints.
After 10% of the sites died, a reversal took the whole fleet to 0 W. Two things caused that:

- A dead site stopped after 1 s and a cut-off one after 2.6 s, and the initiator sees only anonymous sums. It classified each loss as noise,
  crash, burst, stall or outage, and reserved the lost sites' share until the later instant. That wait was 60% of a recovery.
- The reservation was a bound for any command. After a reversal it rose to the lost sites' rating, which exceeds the command.

## Invariants

1. **All lost sites hold.** A dead or paused site holds its last write for one revert timeout. All sites write just before each regular
   announcement, and its lease ends one timeout after that write, so a cut-off site stops at the same instant.
2. **Each lease sums to the command by itself.** It states the held power and its end, and its sites deliver the rest. So any blend of leases does too.
3. **Where the end is uncertain, the survivors are short.** A hold has an earliest and a latest end. One window covers inexact timers,
   slow meshes whose leases outlast the timers, writes between two renewals, and the doubt about which announcement crossed a cut last.
4. **A running site delivers what the others count on.** If it hears a lease that omits it, it delivers its part of the hold. When it is
   counted again it reports that part, and the hold shrinks by it. A restarted site writes nothing until its timer has expired.
5. **A renewal never delivers twice**, since each site keeps its share of one result. So a gateway that hears a majority may renew an
   old result, or its predecessor's.
6. **No time of an announcement depends on a charge level.** Whether a loss needs a switch does, so that changes only fixed-length fields.

The held power is one sum at two commands: the initiator adds what the leases assign to all sites, and each counted site subtracts its own.

## Options

| Option | Verdict |
|---|---|
| Sum the lost sites' whole curve, keep the old result, and subtract the curve (an earlier prototype) | Seven more lanes, and one lost site's curve is announced. The new result is the survivors' curve already, so two lanes suffice |
| Start an epoch at every setpoint, so that the lost sites' last command is known (the same) | A load peak at each setpoint. The initiator's neighbors date the fault instead. Not built |
| A gateway floods a setpoint only once another one has it, so that no island follows it (the same) | 30 ms on every response. If a gateway is lost with the sites, both sides keep the old result instead, which is exact whether or not the island hears. Not built |
| Staggered writes, so that the lost power fades | 400 lost sites that balance at ±1 MW fade with a random error of 10 MW, against a tolerance of 1.8 MW. Computed, not built |
| A timeout of 3 s with the old period of 750 ms | The window then ends up to 3.75 s after a fault, and P1 bounds the power from 3 s. Computed, not built |
| No wait at all | See [below](#the-rival) |

## What failed on the way

Campaign figures are failing seeds of 71000000 to 71000399, of which 0.3.0 fails 2.

| Version | Failing | Finding |
|---|---|---|
| Every total is leased at once, with its hold | 20 | I had expected a false loss to be free, because the sum stays exact. But it ends in a switch, and a small fleet's slew budget presumes ten steps per period |
| A loss whose sites return cancels its switch | 14 | Under bursts, the omitted sites miss the very leases that omit them |
| A major loss is leased only when it is due, and totals that lack only withdrawn sites are skipped for a lease's length | 6 | I had meant to drop that rule of 0.3.0. A withdrawal is a fact, not a guess |

| Symptom | Cause | Change |
|---|---|---|
| 14 MW of error for 1.2 s at a partition's end | Sites that had returned were in the new result and in the hold. I had hoped that delaying their result would do | Two lanes for returned power |
| 5 MW for 1.2 s after a merge | Island sites subtracted their own flows from a sum that had never counted them | Only a site that follows the basis has a term |
| 7 MW for 0.5 s when a kill met the renewal | The renewal was 20 ms after the announcement, so a neighbor could answer before it wrote | The renewal comes first |
| Errors of 2 MW for 0.1 s after single crashes | Sites switched on arrival | Only a major loss does that |
| Stalls of 0.3 s omitted sites | I had cut the least link timeout from 350 to 140 ms, to gain 0.2 s | It is back. It is waived only in an epoch that the initiator starts because its own neighbors are silent |
| A partition of 1,000 sites was 50% short for 0.25 s | Ramps had five steps per period, each of which may be a dead site's last write | One step per period. That cost 6 to 9 s of the balance deadline at 450 and 1,000 sites, so fleets of under 2,500 keep fine steps while they balance |
| Power opposed a small command on slow links | The presumed hold exceeded the command | While its end is uncertain, it counts up to the command |
| A returned site offered nothing for two epochs | It counted as idle, and so as late, from the first lease that omitted it | Lateness asks whether its last lease has ended |
| A wiretap saw an audit start at some charge levels only | A takeover's transient outlasted the 3 s that confirm a mismatch | 4 s |
| `diffuse` was 5% short under stalls of 0.3 s | With more entry sites, stalls started the epoch without a least link timeout, and each false loss cost a fallback | Only `gather` probes |
| `diffuse` delivered 180% after a merge | An instance that had started before the merge was adopted after it | A merge vetoes the open instance |
| An island that had just received a reversal doubled the power | Lost sites were presumed to have heard a setpoint only after the mean flood time, but an island floods it further | They are presumed to have heard every setpoint before their silence |

## The rival

The rival takes over as soon as a loss is summed, and counts on no held power (the commit "Take over from lost sites without any wait", reverted at once). Both had the same faults: 1,000 sites,
seeds 11 and 12, 125 s each.

| Figure | Holds | No wait |
|---|---|---|
| `churn`: slowest response | 1.98, 2.18 s | 3.28, 2.86 s |
| `churn`: longest time outside | 0.58, 1.10 s | 2.17, 1.82 s |
| `churn`: time within tolerance | 97.4, 95.2% | 87.4, 85.7% |
| `constant`: time outside after a kill or a pause | 0 to 0.47 s | 0 to 1.51 s, mostly about 1.4 s |
| `constant`: after a partition | 0.03 to 0.07 s | 0.94 to 0.96 s |
| Runs that break `no_early_takeover` | 0 of 4 | 4 of 4 |

The rival kept the timeout of 2 s, which real timers need. An earlier study gave it 0.4 to 0.7 s per fault with a timeout of 1 s.

## Results after the [bounds by facts](hold-bounds.md)

Simulated with 4,000 sites, exact timers and no grid meter, on the fresh seeds from 9101. A run takes 11 to 14 CPU-minutes, and the five seeds that
were planned did not finish. The build preceded the switch for a saturated fleet and the shedding of epochs.

| Workload | Runs | Result | Required |
|---|---|---|---|
| `churn` | 2, with 200 setpoints | Response p50 0.15, p99 0.28, at most 0.47 s. Outside p99 0.28 s | 2 s, and 1 s outside |
| `harsh` | 3, with 300 setpoints | Response p50 0.16, p99 2.59, at most 3.49 s. Outside p99 **2.19 s** | 1.6 s outside: **missed** |
| `constant`, seed 1, 110 s, an earlier build | 1, with 4 faults | Never outside | Median 0, at most 1 s |
| `crashes`, seed 1, that build | 1 | 99.67% within tolerance | 99% |
| `battery-loss`, only 1,000 sites, 100 s | 1, with 4 faults | At most 2.25 s outside, and 1.26 s with a grid meter | 2.3 s; the aim with a meter is 1 s |

No run broke a rule. The `churn` runs had only 7 mass faults of sites, and none was within 0.15 s of a setpoint. One that is costs 2 s, as below, so their p99 is lucky.

**What stands in the way of `harsh`.** Six of its 300 setpoints are outside for over 1.6 s. Five have a mass fault within 0.06 s, and one a batch of a wave 0.4 s
before. The lost sites then hold an unknown part of the step for 2 s. A run has about 20 such faults, so over 1% of the setpoints meet one.
Messages cannot give that part; a [grid meter](metered-holds.md) can, for one loss at a time. The table was not run with one. Every other setpoint is outside for at most 1.57 s.

**Campaigns**, on the fresh seeds from 74000000:

| Campaign | 0.3.0 | Now |
|---|---|---|
| General, 600 seeds | 8 | 9. Four miss the balance deadline in both; the others leave the commanded range, on different seeds |
| Field inverters, 300 seeds, before the grid meter | 33 | **44**. `no_swing` has 26 against 14. In the twelve that I read, slow inverters or bursts of loss mostly pushed a takeover beyond 3 s |

125 of the 600 break a rule on a fault's cost, under the tightened checker. In 30 of them that is only in the first 3.5 s, where an absent site dies at the instant of
the first setpoint. `lost_share` fails in 38 with an expected power of zero; the two of those that I traced were a site's loss within an island, which the checker does not count.

## Results of the first version

**The drop at 40,000 sites.** Stalled sites were taken for lost, and the next reversal raised their reservation above the command. In the simulator,
7% of 1,000 sites that pause for 0.9 s near a reversal take 0.3.0 to 0 W for 1.5 s. They now cost up to 0.42 s outside the tolerance, with
an error of up to 6.1 of 45 MW. That is not measured on starved processes.

**Fresh seeds are worse.** Of the general campaign's seeds 73000000 to 73000599, 0.3.0 fails 5 and this design 9; 3 are common. Four of the other
six leave the commanded range by 1 to 7%, and are not traced. 131 seeds break the bound on a fault's cost. On the 2,000 seeds that I tuned on,
the counts were 18 and about 25, of which about 7 have a battery that ignores its writes or falls silent, which the longer timeout covers later.
With field inverters, 300 seeds gave 38 and, on an earlier build, 48.

**Workloads** in the simulator, with 1,000 sites and the fresh seeds 7301 and 7302. Each p99 is over 200 setpoints. 4,000 sites are not simulated.

| Workload | Response, p50 / p99 | Time outside per setpoint, p99 | Broken rules |
|---|---|---|---|
| `churn` | 0.16 / 2.35 s | 1.21 s | `no_early_takeover` in one run, by 0.26 MW |
| `harsh` | 0.16 / 2.91 s | 2.22 s | None |
| `mobile` | 0.89 / 12.0 s | 11.3 s | `power_tolerance` and `lost_share` in both runs, `survivors_follow` in one |

Under a constant command, the median time outside is 0.19 s for a kill, 0.32 s for a pause and 0.62 s for a partition, and the longest is 0.81 s.
One of the two runs breaks `lost_share` by 0.2 MW. None of these broken rules is traced.

**Privacy.** A member estimates a crashed site's distance from its held power with an error of 8.5 points, against 6.9 from the side of the mean alone.
A hold that leaks gives 1.6. That run had only 60 sites. The default audit of link traffic passes.

**Traffic** rises from 2.0 to 3.1 kB/s per site at 1,000 sites.

## Open

- A fault [during a setpoint's flood](loss-dating.md#a-fault-during-a-setpoints-flood) costs 2 s without a grid meter.
- Two losses within 0.5 s are summed together, so they have one hold with the doubts of both.
- A crash of a site that is no gateway's neighbor is not dated, so the fleet lacks its share for up to a period.
- Dead sites do not finish a balancing ramp and cut-off ones do, so the hold is wrong for one of them, by 1 to 3% in a large fleet.
- The sites of a partition's wrong side that reach no gateway miss a new command, which leaves about 7% short until the hold ends.
- The `member` audit has not been run on a hold's range, nor at 1,000 sites, which takes 160 CPU-minutes.
- `cargo run --release -p nexbridge-simulator --example list_excursions` lists where a run's time outside goes.

## Detailed rules

A dead or paused site's inverter holds its last setpoint until its revert timer expires. A cut-off site follows its last lease, which ends at the same instant. So the survivors need not tell them apart. An epoch that omits sites sums the power that the leases had assigned to them, and the next lease states it as a *hold*, with its lowest and highest power and the earliest and latest instant at which it ends. The survivors deliver the command minus the holds.

| Case | What the survivors do |
|---|---|
| The command is constant | They keep the old result, and switch when the hold ends. Sites that return before then cause no switch |
| It changes | They switch at once, because the lost sites do not follow it. Until the loss is summed, about 0.8 s after the fault, the error is the lost sites' share of the change |
| A gateway is lost too, or the sites have only [withdrawn](../docs/wire-format.md#the-gather) | Those sites may hear new commands, so the survivors keep the old result until the hold ends |
| The end or the power is uncertain | They choose the bound that keeps the fleet short of the command. If the spread exceeds twice the command, they minimize the largest magnitude, and from 0.6 s after the earliest end they stay between zero and the command. A spread of up to 1.5 tolerances is split, so that both bounds are within the tolerance |
| Some of the sites have ramp-limited inverters | Two totals differ by their capacity and their ramp limits. Their capacity share of the hold falls at that rate after its end |
| The sites may have missed a setpoint | They count on at most those sites' capacity share of its step |

The end is uncertain by the spread of the lost sites' revert timers, in classes of 0.25 s, and by up to two periods if the initiator cannot date the fault. It dates a large loss by the neighbors of all gateways, which test them in turn, four times per period each, and tell each other of those that have timed out. If one falls silent, the initiator starts an epoch at once, in which every node tests its links without the least timeout. If that neighbor's host has only stalled, the total is discarded. Those tests stop while links lose datagrams in bursts.

All sites write at each new command, and at every step while they charge each other, so that lost ones stop together. A lease that omits sites also goes out on links that are down, for a site that receives but cannot send.

A running site that hears a lease which omits it delivers its part of the hold, and reports that part when it is counted again. A restarted site writes nothing until its timer has expired, unless the fleet is stopped. A component that has lost the gateway majority stops at the end of the last lease that both sides have certainly heard.

A lost site therefore ignores a stop for its revert timeout plus its timer's error, or until its lease ends.

Messages do not show whether lost sites' batteries have stopped with their controllers, or hold a part of a step or its overdrive pulse. Their power is then missing or in excess until the hold ends, unless the initiator has a [grid meter](../docs/integrity.md). It reads that meter every 50 ms, and corrects each hold once by the fleet's error, less the meter's offset, within the powers that those cases allow. That needs a large loss without a gateway, and readings that have been steady for 0.1 s. They change only the powers and the start that a lease states, so no datagram's time depends on them. A takeover waits for them until 0.35 s after a setpoint.
