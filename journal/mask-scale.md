# Noise scale and decay

## Problem

Masks must survive a day of averaging by a neighbor. Large masks slow down mixing, and settlement's
masks are debts until every record is saved.

Ratios below are the best estimator's RMS error over its baseline's, from `privacy audit` on 1,008
sites with seed 1. The bound is 0.95. Other scales came from temporary builds with changed constants.
Forced and blocked attempts came from builds that put a nonzero input into the check lane.

## What noise costs in convergence time

The push-sum engine alone, without gather or loss, on random meshes of 500 nodes with up to 8 links
and inputs from 20 to 80 points. Exchanges until every node's ratio is within 0.01 points of the mean,
as the worst of three seeds. Node masks are an eighth of the link masks.

| Link mask (points) | Decay 1/4 | 1/2 | 3/4 | 7/8 |
|---|---|---|---|---|
| 0 | 22 | 22 | 22 | 22 |
| 300 | 35 | 36 | 44 | 94 |
| 30,000 | 50 | 51 | 61 | 129 |
| 3,000,000 | 66 | 68 | 77 | 163 |

A factor of 100 in scale costs about 16 exchanges. A decay below 1/2 gains almost nothing, because the
mesh's own mixing then sets the rate. Dispatch keeps its decay of 1/2.

With gather, neither scale nor decay costs any time: the sum is exact after two exchanges whatever the
masks are. Settlement's save times were identical to the millisecond in all rows below (p50 3.599 s).

## Dispatch: the whole lane

| Link mask (Wh or W) | Ratio, 330 s of traffic |
|---|---|
| None | 0.033 (the audit's control: 244 sites, 1,230 s) |
| Node masks only, ±2^28 | 0.539 (the same) |
| ±2^22 | 0.632 |
| ±2^25 | 0.978 |
| ±2^28 | 0.998 |
| **±2^31** | 0.998 |

Any smaller mask yields to a long enough average. ±2^31 is uniform over a 32-bit lane that wraps, so a
share is independent of the input, and it is free.

## Settlement: privacy against debt

Lanes that become flows cannot wrap. Let E be twice the energy that the average site can move in an
interval. Ratios are for 3,630 s, in which the fleets balance. Record sizes are from 200 simulated
sites and three 300 s intervals.

| Link mask | Node mask | Decay | Ratio | With 2 links per site | Record, RMS / maximum (kWh) |
|---|---|---|---|---|---|
| E | E | 7/8 | 0.977 | 0.965 | 1,223 / 11,023 |
| **E** | **3 E** | **7/8** | 0.992 | 0.976 | 1,336 / 14,844 |
| E | 3 E | 7/16 | 0.996 | 0.963 | 1,051 / 12,639 |
| E / 2 | 1.5 E | 7/8 | 0.969 | | 671 / 7,634 |
| E / 4 | 0.75 E | 7/8 | 0.904 | | 339 / 4,029 |
| E | 5 E | 7/8 | | | 1,634 / 21,386 |
| 2 E | 2 E | 7/8 | | | 2,443 / 22,136 |

The first row was the first default. Linear estimators gave it 0.998, which overstated its margin
([privacy-estimators.md](privacy-estimators.md)). Tripling the node masks costs 9% more debt, where
doubling both costs 100%. The faster decay has smaller debts, but leaves a site with two links less
margin, because the second exchange's masks are what hides its gather.

Records are about five times E, because a link of the gather tree also carries the masks of every link
that leaves its subtree.

### Short intervals

Masks were proportional to the interval, like the balance. That was wrong: each sample is then equally
noisy, and a shorter interval gives more of them. With 30 s intervals the ratio was 0.839. Below 300 s,
masks now shrink with the square root of the interval. With that and the larger node masks it is 0.991.

### Repeated attempts

A neighbor can force eight attempts per interval, each with new masks over the same balance. With
constant masks the linear estimators reached 0.949, and with masks that grow to four times their size
0.994. With today's masks, the likelihood estimator reaches 0.987.

### Blocked settlement, not fixed

A member that makes every attempt fail leaves each site's balance carried, so it grows to the site's
whole distance from the mean and is offered again and again. After an hour the ratio was 0.470 with the
first masks and 0.594 with today's. Three remedies were considered and not built:

| Remedy | Why not |
|---|---|
| Masks that keep growing until an epoch finishes | After a day, the first epoch that finishes would create debts thousands of times larger |
| A limit on the balance that one epoch clears | Carried balances must clear within one interval, and the sign would still show |
| Offering zero until an epoch has finished | The member can finish epochs with false totals that clear nothing |
