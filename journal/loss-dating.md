# Dating a loss by all gateways, and what no dating can give

## Problem

A survivor must know which setpoint the lost sites hold. Only the initiator's 48 neighbors dated a loss, and a batch of 120 of 4,000 sites strikes none of them in 23% of the cases.
I had expected the slow setpoints of `harsh` to be those within 0.15 s of a fault. In the first run that I traced, they were 0.48 and 0.79 s after an undated batch.

## Changes

Each was traced in the initiator's log, and checked on the run that showed it.

| Symptom | Cause | Change |
|---|---|---|
| 5.8% short for 2.2 s, after a batch 0.48 s before a reversal | No neighbor of the initiator was among the lost sites | Gateways report their timed-out links to each other: 0.58 s |
| The same setpoint | The loss was found by the next regular epoch | They also report a silent neighbor at once, which starts an epoch: 0.38 s |
| 10.6% short for 2.4 s, after two batches 0.48 s apart | The first batch had restarted before the total, which erased its evidence, and the second fell into the pause between two tests of the links | A restarted neighbor's silence is kept. A neighbor that has answered since the last test starts another |
| Sites that were counted after a setpoint were not known to hold it | The window reached back a flood time before their last epoch | It starts with that epoch |
| 2.9% beyond the command for 0.8 s; 11.6% short on mobile links; a long mesh swung past zero when its gateways returned | An announcement overtook one that was 3 to 170 ms older. Sites then reported their shares of the older lease, and the difference became a hold without any lost site | No epoch starts within an eighth of a period before a regular one, and a total that omits nobody gives no hold |
| 8.5% short for 1.1 s | A returning site had a new membership tag, which counted as an exchange of lost sites, and widened the hold of a whole batch | The kept capacity must differ too |
| 5.8% beyond the command for 0.7 s while links flapped | Sites that withdrew during a ramp were summed at the epoch's start, and held their power of 0.7 s later | They hold the summed share. That run, with other changes that redrew it, is then 1.6% short for 0.04 s |
| Stalls of 0.3 s left 1,000 sites up to 6% short | The first one started a test of all links without the least timeout | Its total is discarded once a gateway's neighbor has turned out to stall |

The gateways also probe in turn, which costs nothing. A site that is no gateway's neighbor sends no more than before.

## Results

A continuous wave is 800 sites at equal levels, of which 6% restart every 1.33 s, with 42 reversals. The build lacked the changes for a total that omits nobody, and for the kept capacity.

| Continuous wave | Before | After | With a grid meter |
|---|---|---|---|
| Response: p50, p90 (s) | 1.45, 5.91 | 0.72, 3.49 | 0.76, 2.91 |
| Time outside: p50, p90 (s) | 0.89, 4.48 | 0.68, 3.44 | 0.63, 1.83 |
| Time within the tolerance | 55.5% | 65.9% | 72.4% |

## A fault during a setpoint's flood

Sites that are lost from about 0.03 s before a setpoint until 0.2 s after it hold an unknown part of the step. I looked for a record of that part. All of these are computed, not built.

| Option | Why it fails |
|---|---|
| Each site counts the silent neighbors that have acknowledged the setpoint | That is exact for dead sites. A cut-off site also has the setpoints that were in flight, and the flood grows fivefold per hop: if 10% have acknowledged, 55% of the cut-off sites have it. Survivors that presume the larger part are as short as now |
| The same, and a site whose links have all failed returns to the last acknowledged setpoint | It needs a model of how far the setpoint spreads among the lost sites, and a sample of 120 unequal sites has an error of half the tolerance. About 1% of the setpoints of `harsh` would still be outside for 2 s |
| Survivors presume that the lost sites hold their overdrive pulses | If those are only cut off, the survivors deliver less than their own share, which P1 forbids. [It was built](hold-bounds.md#options-that-were-not-kept) |
| All sites step at a common instant after the flood | A cut-off site that has heard the setpoint still steps and a dead one does not, so the window only moves, and every response is 0.1 s slower |
| A timeout of 1 s for the write of a step | The sites that have missed the step still hold for 2 s |

Only a [grid meter](metered-holds.md) tells dead sites from cut-off ones.

## The sites of one island

The review saw 283% of the command for 0.4 s after a cut of 15 of 50 sites. In the simulator, those sites formed five components. One was a single site that had missed the last
announcement, and it stopped half a second before the others. Its balancing flow was as large as the command.

No rule at the sites avoids that. A component learns of the cut only by what it hears, and it has the same view for all cuts between two of its own contacts. Two components
whose contacts differ in time have overlapping intervals, so either they disagree for some cut, or the end never advances. Only contact at one common instant closes that window,
which takes two more datagrams per site and period. It cannot be limited to balancing fleets, since the traffic would then show the levels. The survivors cannot be short instead, since the
range of a subset's flow is the gross flow, which is 20 times that command.

I did not tighten the checker. P1 allows the lost sites' largest net power since the fault, and this is that power, so a tighter rule would fail runs that keep the promise.
`balancing_sites_of_one_island_stop_together` is an expected failure.

## The workloads at 4,000 sites

At `b4eca23c`, on fresh seeds, with exact timers and no grid meter. A run took 13 to 16 CPU-minutes, and the other seeds and workloads of `scripts/simulate-workloads` were not run.

| Workload | Setpoints | Response: p50, p90, p99, maximum (s) | Outside: p90, p99 (s) | Required |
|---|---|---|---|---|
| `churn`, seed 38101 | 100 | 0.15, 0.16, 0.23, 0.60 | 0.16, 0.23 | 1 s outside, but one seed does not show it |
| `harsh`, seeds 38101 to 38103 | 300 | 0.16, 0.47, 2.59, 4.40 | 0.46, **2.33** | 1.6 s outside: **missed**, and no better than the 2.19 s of other seeds before |

No run broke a rule. Eight setpoints of `harsh` are outside for over 1.6 s, and all are in restart waves:

| Batches, relative to the setpoint | Setpoints |
|---|---|
| One from 0.04 to 0.11 s after it, during the flood | 3 |
| Two that are 0.33 s apart, on both sides of it. No epoch finishes between them, so they have one hold | 2 |
| One from 0.10 to 0.32 s before it, and another 0.8 to 1.2 s earlier. These should be dated, and are not traced | 3 |

The first row alone is 1% of the setpoints. The second needs a gather that finishes despite a fault during it.

On the 200 field-inverter seeds from 81000000, 27 fail, against 31 before and 23 on 0.3.0. The general campaign was not repeated; before, 6 of 400 failed and 92 broke a rule on a fault's cost.
Of those, about 20 are the first setpoint with an absent site, 20 a calm response that takes just over the settling time, and 20 an error under an expected power of zero. The four of the last class that I read
were crashes within an island, which the checker now counts as losses.
