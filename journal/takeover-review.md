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
