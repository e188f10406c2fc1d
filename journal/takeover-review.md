# Review of the takeover

A model that wrote none of the [takeover](takeover.md) tried to break it; no person has reviewed it. The verdicts on its tests and
checkers are in the [checker reviews](checker-reviews.md#the-response-figure-a-faults-cost-and-the-takeover).

## What was tried

| Method | Cases |
|---|---|
| About 600 simulations of 100 balancing sites, with faults across the epoch period | Partitions with each gateway, two and three losses within one timeout, the initiator's loss, restarts and pauses within a hold, faults around a reversal, one-way links, stopped batteries, inexact timers, mobile links |
| 16 simulations of 1,000 sites | The first three findings. The first is fixed, and the other two give 18% for 0.55 s in 4 of 12 runs |
| 3 runs of 60 site processes, with 40 faults | The same, without mobile links. One run had inexact timers |
| 30 site processes with an independent battery model | A stop or an expiry during a kill, a pause or a one-way fault, and a stop during a restart or a partition |
| 6 site processes, once each | Timers that count whole seconds, and timers that only their own register restarts. Both pass |

## Findings

The excess is a share of the command. Half of the sites were lost in the first row, and a fifth in the others.

| Trigger | Excess | Cause | State |
|---|---|---|---|
| A partition 10 to 50 ms after a reversal | 103% for 1.5 s; none in 0.3.0 | The island floods the setpoint by itself, but was presumed to hold the old one | Fixed: 0 of 36 runs |
| A gateway dies up to 0.6 s before the sites | Up to 32% for 0.6 s; none in 0.3.0 | Its silence dated their loss | Fixed; for the initiator [later](hold-bounds.md) |
| Sites receive but cannot send | 18% for 0.4 s in 5 of 8 runs; none in 0.3.0. 17% on real processes | Their silence dates the loss, but they follow later leases | [Fixed](hold-bounds.md) |
| Batteries stop with their controllers, and the command reverses | 22% for 1 s in 7 of 8 runs, and 21% on real processes | The survivors offset a hold that does not exist | Open without a [grid meter](metered-holds.md) |
| Sites die within 0.2 s after a reversal | 11% for 1.8 s in 8 of 12 runs, and 12% on real processes | They hold the overdrive pulse | Open; shorter with a grid meter |
| A partition ends while the fleet balances | Up to 26% for 1 s, in 2 of 48 runs | Not traced. The merge's first result counted 89 of 100 sites | [Fixed](hold-bounds.md) |

The open rows are expected failures in `lab/simulator/tests/takeover_excess.rs`. Single kills and partitions under a constant command
were short, or beyond it by at most 3%. Pauses and partitions that ended within their hold reached 9% for 0.1 s. With inexact timers the excess reached 7%.

A stop idled the connected sites within 0.33 s. Dead, paused and cut-off sites stopped within 2.2 s of their fault, and sites that could
only receive within 2.8 s, which was 1.5 s after the stop. After an expiry the survivors offset the hold, so the sum was near zero.

By reading, a hold is the lost site's curve at one command, and the totals already step by that curve when the site leaves. So it reveals
nothing more about a level.

## Not tested

Fleets of over 1,000 sites, field inverters, `diffuse`, dishonest sites, several hosts and the packaged unit. The `member` audit was not run. Its
sites are alone and under a small command, so it does not measure a hold under scarce power.

## Second review

Another model, which wrote none of it, ran the takeover with four holds, the reserve of stalling sites and ratio consensus on real processes.
Each cell is one run of 100 s on three cores of a busy machine, which recorded no stall. It gives the lowest and the highest power as a share of the
command, from 0.3 s after each setpoint. The command is 45 kW per site, far below the balancing flows. P1 passed unless the cell says otherwise.

| Faults | Fleet | `df7d0591` | `5bcb80e1` | Later |
|---|---|---|---|---|
| Five kills of 5 sites, 0.5 s apart; a partition, a pause and a kill within 1.4 s; three pauses of 10 sites for 2 s, 0.4 s apart; two partitions with a gateway each | 50 sites that balance, constant command | -40 to 219% | -23 to **326%**; breaks `lost_share` and `no_early_takeover` | -42 to 150% at `d4c2fe71` |
| The same | Another fleet, `diffuse` | | -28 to 185% | |
| The same | `diffuse`, equal levels, reversals every 5 s | | 16 to at most 103% | |
| 12 sites pause for 0.4 to 0.8 s every 1.3 s; 10 others die; thirds of the fleet pause in turn | 50 sites, equal levels, constant command | 70 to 118% | 48 to 117% | **12** to 109% near `6b51fc23` |
| The same | Reversals every 2 s | 28 to 136% | 31 to 128% | 28 to 105% near `6b51fc23` |
| 20 sites stall and then die; a one-way fault with a kill; two gateways and a partition; eight kills of 4 sites, 0.35 s apart | 80 sites, equal levels, constant command | 0 to 109% | 1 to 110%; breaks `lost_share` by 85 kW in the eight kills | 0 to 105% at `d4c2fe71` |
| The same | `diffuse` | | 51 to 109% | |

The runs at `d4c2fe71` had no grid meter. The drops to 0 W in the sixth row follow the loss of the gateway majority. The others, to zero or below, are in fleets that balance.
No stall alone took a fleet to 0 W. The phase of a fault is not repeatable on real processes, so single cells do not rank the builds.

| Finding | Evidence | State |
|---|---|---|
| The sites of one island stop at different times, so the fleet shows their gross flows | An island with a net power of 0.05 MW gave 283% of 2.25 MW for 0.4 s. By their energies, four of its sites stopped 1.5 s after the cut and the others later. I infer that the cut crossed an announcement | Open, and P1's rules pass it. It is in 1 of 16 simulated pairs of seed and phase: 369% at `df7d0591`, and 199% at `5bcb80e1` and `d4c2fe71` |
| Power ramps beyond the command during the second of two close pauses | 218% after 1 s, which is 11 kW beyond `no_early_takeover`. 142% at `df7d0591` | Probably the known balancing ramp that lost sites do not finish. Not seen at `d4c2fe71` |
| A loss soon after other sites have stalled is deep | The death of 10 of 50 sites left 48% and 12% of the command for under 1 s, against 72% at `df7d0591` | Within `lost_share`: they carried 55 and 91% of the command, and the 12 sites in reserve nothing. How much of that is the reserve and how much balancing is not traced |

To repeat the first, run `scenario generate --sites 50 --seed 9101 --duration 26 --pattern constant`, and simulate it with the fault `20.12,partition,0-14,,`.
Field inverters, mobile links and more than 80 sites were not run on real processes.
