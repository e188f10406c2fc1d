# Fleets of fast and slow inverters

## Problem

With the estimator alone, mixed fleets answered a reversal in 1.5 to 2 s when balanced. While they balanced, they were
out of tolerance for up to 15 s: balancing flows of 400 MW against a command of 18 MW cancel only if all sites move
together.

## Options for the command

| Option | Verdict |
|---|---|
| A lane of fast capacity, with a handover to the slow sites | Not built. It needs a lane, and the handover makes sites charge each other after each reversal. |
| Slow sites follow a filtered command through their center knot | Not built, for the second reason: I estimated 3.5% of extra throughput under random commands, against 2% allowed. |
| Slow sites are flat up to the first knots | Chosen. The existing feedback ends the fast sites' share half a point from the mean, and then the second knots take over, so the drift is bounded. A slow site near the distance at which it would balance takes its share again. |

## Steps

400 mixed sites from an unbalanced start, reversals every 10 s. Each row includes those above it.

| Change | p50 (s) | What remained |
|---|---|---|
| None | 6.7 | Both of two fleets broke the 10 s deadline |
| Flat desired curve, ramps written early, curve at 60% of the ramp limit (not measured apart) | 0.44 | 8 MW of error at 8 s: the actual curve lags the desired one, and was not flat |
| The actual curve is flat | 0.44 | 0.4 MW during the first ramp, from the slow class |
| A rate limit for a long delay, narrow second knots | 0.44 | One fleet of four was 0.2 to 0.5 MW off for 30 s |
| The ramp is extrapolated beyond the known leases; the delay is measured without a bias | 0.42 | No broken deadline. The first setpoint takes 2.5 to 9 s |

- I first let a slow site read its schedule 1.2 s ahead. The leases for that time have not arrived, so it stayed 0.45 s
  late. It now extrapolates the difference between the newest two leases, which sums to zero over all sites.
- Extrapolation alone, without the rate limit, left fleets of the slow class with a longest response of 9.3 s
  instead of 2.6 s.

## Large commands

A campaign showed ramp-limited sites 20 s behind their assignment: a saturating command took them to +100%, and the next
one assigned -100%. Their curves now stay near the metered power, so the others cover for the ramp. Mean errors in kW:

| Reach of the center / outer knots | Seed 20 | 227 | 344 | 92 |
|---|---|---|---|---|
| 3 s / none | 1,230 | 712 | 1,016 | 1,484 |
| 2 s / none | 1,199 | 710 | 1,009 | 1,438 |
| 2 s / 10 s | 824 | 508 | 749 | 1,338 |
| **2 s / 6 s** | 570 | 290 | 552 | 999 |
| 2 s / 4 s | 508 | 120 | 487 | 743 |

With 4 s, an offer that takes longer to apply, as on mobile links, would hold the site below its ramp limit.

A reach of 6 s kept the assignment ahead of the power for the whole of a large step, although fast sites had headroom.
The reach now drops to 2 s while the site lags and the fleet is not saturated. For 30 mixed sites, the longest response
to reversals of 26 MW fell from 11.7 to 7.3 s, and for 32 MW from 17.5 to 16.3 s. Fleets of ramp-limited sites alone got
slower by up to 0.9 s. A reach of 10 s under saturation gained 0.7 s at 32 MW, but made two of eight such fleets
leave the tolerance again after they had arrived, so it stays at 6 s.

### One reach, equal to the delay of an offer

An offer applies about 3 s after it is made. A reach of 2 s from a stale reading therefore slowed the ramp, and one of
6 s hid the shortfall from the fast sites. A model of the ramp now gives the present power, and the reach is that delay.
Longest response of a run in seconds, as the median / worst of six fleets, with a reversal every 25 s:

| Fleet, command per site | 2 s and 6 s | Delay of an offer |
|---|---|---|
| 30 mixed, 0.9 MW | 3.46 / 7.45 | 2.68 / 5.27 |
| 30 mixed, 1.1 MW | 10.98 / 17.57 | 7.60 / 17.16 |
| 12 ramp-limited, 0.7 MW | 12.59 / 15.54 | 11.39 / 14.56 |

Of 84 mixed runs, 4 missed P1's deadline before and none after. Of all 162 runs, 21 missed P2's before and 20 after.
Those counts may include the checker of `0e48b47`, which is not in the product. It gave a new deadline to a setpoint that
interrupts a long ramp, and excused the power of a lost site's ramp. With it, 9 of the campaign's seeds 0 to 399 missed
the deadline. Without it 22 do, and the docs had quoted the lower figure. It stays out: it breaks a test, and it is
less strict than the rule that it replaces.

## Swings and late ramps

Seeds 0 to 399 of the campaign had 44 swings, 22 missed deadlines and 7 wrong status rows, and now have 26, 22 and 4.
Changes to leases and to the rules fell in between, so the rows below are the better evidence.

| Change | Effect by itself | Kept |
|---|---|---|
| Withhold the measured overshoot of a second-order inverter | At a damping ratio of 0.6, an overshoot of 9.5% became 0.1 to 1.8%, and the standard class settled in 1.1 s instead of 1.9 s. Swings: 44 to 42 | Yes |
| Without counterflow, limit the slew gain by the site's delay | 42 to 37 swings, but the traces that I had aimed at did not change | No |
| Without counterflow, no cover | 44 swings, as before | No |
| Without counterflow, a rising share is late by 0 / 0.2 / 0.4 s | 13 / 2 / 1 of 19 selected seeds swing. Status must apply the same delay, and a slow site must keep its lead | 0.25 s |
| Extrapolate over two leases, which is the slope of their blend | 11 to 9 of 13 selected seeds swing | Yes |
| Limit the rate of a withdrawal too | One slow site's oscillation: 128 to 37 samples out of range | Yes |
| Approach a limit more slowly than the extrapolation | 200 slow sites, longest response: 8.1 to 3.1 s. Ratings had clipped some extrapolations, so the rest did not cancel | Yes |
| Narrow the second knot in the direction of a balancing ramp | None. The clearing point is often on the other side of the center | No |
| Curves move at 50% or 40% of the ramp limit instead of 60% | 30 ramp-limited sites, longest response: 2.28 to 2.09 or 1.97 s. At 40%, 200 sites still took 2.46 s, and 4 instead of 1 of 12 fleets under large reversals missed P2 | No |

A first detector of overshoots took one noisy sample of a slow device, 7 s after its step, for a peak. The peak must now
come within three delays.

25 of the remaining 26 swings are in fleets with slow or ramp-limited inverters, which cannot follow a fault within 3 s. To cover for
a lost site's ramp, the others would need its last power, which the masked sums hide.

## Splitting a reversal by ramp rate

The second knots' span grew with the capacity, so a site of 0.25C got a step more than twice as long as one of 1C. Longest reversal of 200 ramp-limited
sites, as the worst of a set of fleets:

| Span | Curve rate | 10 s apart (s) | 7 s apart (s) | 24 fleets under a large constant command |
|---|---|---|---|---|
| 3 shares plus 0.6 s of ramp | 60% | 2.57 | | 2 miss P2 |
| 3 shares plus 0.4 s | 40% | 2.34 | | |
| 1 / 1.5 / 2.5 s of ramp, at least 1 share | 60% | 1.97 / 1.74 / 2.08 | | 10 miss P2 at 1.5 s |
| 1.5 s, at least 3 shares | 60% | 1.83 | 2.23 | 2 miss P2 |
| **The same** | **50%** | 1.58, on fresh seeds | 1.82 | |

The price is a first step from idle that takes 1.46 instead of 1.06 s.

Of 600 fresh campaign seeds, 83 failed before these changes and those to the estimator, and 82 after. I traced 20 other seeds. Four had reversals beyond the
fleet's rating every 10 s, which no split can follow, and at least three the ramp of a lost site. The rest had no common cause.

One standard and one slow fleet of eight were 230 to 330 kW off throughout the first balancing ramp, before these changes too. The cause was
[the error of each commissioned delay](commissioning.md#the-delay-as-an-area) behind a slow register.

## Classes of the campaign's failures

Seeds 5000 to 5999 guided no change. 163 failed before the changes below, and 139 after. The second build also has the new
[delay estimate](commissioning.md#the-delay-as-an-area) and reports from the actual writes; without the latter, 147 failed.
The classes come from each scenario's contents. I traced about 45 other seeds.

| Rule | Class | Before | After | What the traces show |
|---|---|---|---|---|
| `power_tolerance` | Ramp limits, and a further setpoint within the excursion | 45 | 45 | The inverters ramp at their limits, and the rule keeps the first event's deadline |
| | Other | 14 | 13 | A fault during a ramp, or a lost site's ramp |
| `no_swing` | Slow or ramp-limited inverters | 46 | 43 | A lease that is interrupted or ends steps their assignments, or a lost site ramps down |
| | A recent battery fault | 10 | 12 | Not traced |
| | Round trips of 300 ms, or other | 13 | 8 | Handovers a few percent beyond the command |
| `truthful_status` | Round trips of 300 ms | 27 | 7 | The report omitted the deliberate shortfall of a handover |
| | Other | 6 | 10 | Not traced |
| `metered_energy` | | 4 | 3 | In the one traced, the statement was right. The rule allows for the offset before time 0, but not for the error of its correction |
| `balance_time` | | 1 | 1 | Not traced |

| Change, each with those above it | Failures / swings of seeds 2000 to 2999 | Other effect |
|---|---|---|
| The new delay estimate | 147 / 86 | |
| Ramps aligned to a delay of 60 instead of 100 ms | 150 / 85 | Of 200 fleets of 6 sites, 22 instead of 46 need the tolerance for balancing |
| Extrapolation only beyond the next lease's expected start | 143 / 79 | By itself, 42 instead of those 46 |
| **A slow island site's center stays near its assignment** | 136 / 73 | One site of 2.6 MW returns with an error of 92 instead of 1,157 kW |
| The same for connected sites (not kept) | 131 / 71 | Under large reversals, 14 instead of 9 of 32 mixed fleets balance late |

I expected precise delays to make the short handover on slow links unnecessary. Without it, 34 instead of 19 of 185 such seeds swung.

The two large classes remain. A shorter ramp is physically impossible in the first. The second needs the fast sites to know the slow ones' summed curve,
which takes further lanes.

## Slow writes

With replies of 0.3 s, or one write a second, six real sites left a tolerance of 1% by up to 6% whenever balancing
ramped. Of six fleets each, one and two did so after the deadline, and the tests had allowed those cases 60 s.

Half of the write interval now counts as delay, and limits the rate of the curve. One limit cannot serve both promises:
at 0.5% of the rating a site would need minutes to balance, and at 4% it exceeds that tolerance. So the strict one applies
within the band, where no deadline remains. Of 15 fleets each, one with slow replies then passed 1% after the deadline, barely
and for a moment.

This first made slow replies worse, as an earlier attempt had. An idle site makes no writes, so the interval was zero for
the first 10 s and then changed at a different time at each site. Until its first write, the driver now reports the
duration of a poll.

## Results

| Simulated mixed fleet | p50 / p99 (s) | Balance |
|---|---|---|
| 4,000 sites, 9 reversals | 0.42 / 0.44 | |
| 50 sites, one hour of RegD, four fleets | 0.09 / 0.41, worst 0.67 | One fleet entered the band after 193 s instead of 176 s. All stayed in it. |
| 4,000 sites, two minutes of RegD | 0.10 / 0.30 | |
| 16 sites, a whole RegD day | 0 / 0.19 | Held, with every other promise |
| 6 sites, one hour of RegD, four fleets | 0 / 0.31, worst 0.42 | Held |
| 50 sites commissioned to only 20%, eight fleets | 0.29 / 8.9 | One missed the 10 s deadline |
| 50 sites without commissioning, four fleets | 2.0 / 10 | All four missed that deadline while balancing began |

Commissioning to 20% leaves hidden limits to be found during balancing. Without commissioning a site does not know
that it is slow.

Ideal fleets, before and after the changes under "Swings and late ramps": four simulated fleets of 200 sites had a p50 of
0.14 s with both, and their longest responses differed by at most 0.01 s. On 50 real processes, alternately on a busy host,
the p50 was 0.13, 0.18 and 0.13 s before and 0.14, 0.13 and 0.16 s after. The longest were 0.17, 0.23 and 0.26 s before, and
0.22, 0.30 and 0.26 s after.

On 4,000 real processes at `50bac7a`, two runs of reversals had a p50 of 0.49 s and longest responses of 0.52 and 0.64 s, and one of RegD 0.18 and 0.40 s.
Each logged as many derated sites as its scenario has hidden limits. Both runs of reversals needed the runner's second start. In one of those starts, the
gateways counted 662 sites without a working battery until 9 s before time 0, although no site logged an exit from service.
