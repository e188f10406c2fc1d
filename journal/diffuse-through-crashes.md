# Keeping `diffuse` on its ratios

## Problem

[`diffuse`](ratio-under-churn.md) leased its ratios 80% of the time with a crash a minute, and 22% on mobile links. The goal is 90%, with no more traffic.

A log of each lease's error showed three causes. A loss voids the two instances that a block interpolates, for 5.5 s. A return voids them for 7.5 s,
because the site's offers follow no plan yet. On mobile links the ratios are exact, but an instance takes 9 to 10 epochs of a block's 6.

## Result

Simulated for 300 s under reversals every 2 s, with scenario seeds 7701 and 7702, on which the design was also chosen. Cells are the percentage of the time on ratios. The first
setpoint costs 2 points of it, and twice that on mobile links. A crash lasts 5 s, and a run has four.

| Fleet | Before | After | Median kB/s, before and after |
|---|---|---|---|
| 50 sites, no fault | 98.0 | 98.0 | 8.8, 8.3 |
| 20 sites, crashes | 80.7, 80.1 | 90.4, **84.1** | 11.4, 11.0 |
| 100 sites, crashes | 80.7, 81.4 | **87.7**, 90.4 | 9.0, 8.7 |
| 50 sites at 40 to 60%, crashes | 80.4, 80.7 | 90.0, **85.4** | 9.0, 8.7 |
| 50 sites, mobile links | 21.9, 22.9 | 92.0, **89.7** | 10.2, 7.2 |
| 50 sites, mixed field inverters | 0.3, 0.3 | **0.3**, not run | 8.8, 8.3 |

Response and balance times did not change. The runs below 90% with crashes are those in which sites return while they still have a balance deadline.

These runs have fresh seeds, and the code of `232748f7` on an earlier base:

| Run | Result |
|---|---|
| 4,000 sites for 207 s, reversals and three crashes, seed 7741 | Ratios **89.9%** of the time, the first setpoint included. P1 to P4 pass, the p99 response is 0.16 s, and the median site sends 9.9 kB/s |
| A day of 8 sites with 2% loss and 1,440 crashes, seed 7751, in both modes | P1 to P4 and every invariant hold, so the drift is zero. `diffuse` leases its ratios 94.3% of the time |
| Campaign seeds 77000000 to 77000299 | `diffuse` fails 7 and `gather` 6; 57 and 56 break the bound on a fault's cost |
| Those 7 | 5 fail with `gather` too. 77000184 and 77000296 pass before this change, and without the repeated instance, which also redraws the losses. They are not traced |

## Options

The switches are in `0fd2a9ad`. Figures are the mean of the four runs with 20 and 50 sites and crashes, which is 87.5% with all that was kept.

| Option | Own effect | Kept |
|---|---|---|
| A returning site keeps its inner knots at 0 W until an instance has mixed them, if its deadline allows | 83.0% without it | Yes |
| Every returning site does so | 93.0% in all four | No. It delays that site's balancing by 3 to 6 s, of the 10 s that P2 allows and that ramps already use |
| After a loss, one more instance repeats the block's origin | 85.2% without it, and 1 to 2% less traffic | Yes |
| The limits come from the gather, and only the inner knots are mixed | 6% less traffic. A returning site can offer its limits at once, and available power is exact | Yes |
| Ratios are multiplied by the capacity of their own instance's time | Not measured alone. A deferred return needs it | Yes |
| Blocks of 12 epochs above a latency of 1.5 periods | All of the gain on mobile links | Yes |
| Exchanges at 1/7, 1/8 or 1/10 of the latency instead of 1/5, on mobile links | 11, 0 and 0%: a frame then arrives after the next exchange | No |
| Lease the newest instance alone while the curves are steady | None. The slew limit keeps the curves moving for minutes, which I had not expected | No |
| Slow inverters offer their present curve two blocks later | 82 and 77% with field inverters. But the p99 response rose from 0.86 to 1.23 s and from 0.24 to 0.64 s, and one balance time from 48 to 58 s | No. The response comes first |
| Slow inverters forecast like the others | 45 and 68%, with 1.42 and 0.62 s | No |
| Gather the unplanned part of the curves in lanes of its own, and add it to the ratios | Not built | It would publish a returning site's curve by itself, and count gathered sums as ratios |
| Take a block's origin from the gather after a fault | Not built | It would gain what the repeated instance does, but 42% of such a lease would be gathered |

My first pace ignored latencies above 2.5 s. The hostile neighbor's audit claims 30 s, and its control then saw no exchange. Such meshes keep one exchange per epoch.

**`gather` stays the default.** `diffuse` is no faster, and exceeds the cap of 5 kB/s.

## The outlying ratios

28 of 573,003 ratios under churn had been off by up to 8.6 points. They were one site, at 59.3%, whose neighbors were all dead for 28 s. Its ratio
was the right mean of its island, and the measurement compared it with the fleet's. The measurement now uses each site's component. In the first 46 s of that run, 2 of 165,662
samples remain, at the same 8.6 points. That matches the 2 s from the neighbors' restart to the lease that counts the site again, in which it is still alone in its own lease.
