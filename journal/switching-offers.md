# Switching from one result to the next

[Leases](leases.md) have replaced the ramp modes below. The slew budget and the link clocks remain.

## Problem

The changes of the sites' powers between two results sum to zero, but the sites do not switch together. With a spread of 25 ms and a 50 ms inverter lag, the error's deviation is about 0.27 times the root of the summed squared changes. The tolerance floor grows with the number of sites and that root only with its square root, so small fleets suffer most. Balancing within 60 s needs ramps from full power to zero in about a minute.

## Options

Peak error in tolerances, reference batteries, narrow start, command zero, worst of 10 seeds (3 at 4,000) on `examples/fleet_model.rs`. Rows 1 and 2 start within ±2.3 points and the others up to 36 s from the band. Row 1 drew the switch times anew in each epoch; later rows keep 80% of their variance per site. The balancing law also changed between rows.

| Option | 10 sites | 50 | 200 | 4,000 |
|---|---|---|---|---|
| 1. Shared slew budget, abrupt switch on arrival, and a step when the deadline needs it | 494 | 215 | 103 | 0.61 |
| 2. Plus a ramp over two epochs, timed from filtered arrivals | 88 | 21 | 3.9 | no ramp |
| 3. Plus twice the budget, planned braking, and a budget split by braking need | 86 | 10.5 | 0.63 | 0.37 |
| 4. Ramps and large-fleet switches timed from the initiator's clock, with steps on a common grid | 0.38 | 0.18 | 0.13 | 0.09 |

Default scenarios of 400 s in `scenario simulate`, command zero, runs of 10 that broke the tolerance:

| Option | 3 sites | 5 | 10 | 20 | 50 |
|---|---|---|---|---|---|
| 3 | 10 | 10 | 10 | 9 | 0 |
| 3 with 1.6 times the budget | | 8 | 6 | 3 | 0 |
| 3 with 2.5 times the budget | | 1 | 2 | 1 | 0 |
| 4, with up to 4 times the budget in small fleets | 0 | 1 | 0 | 0 | 0 |

A larger budget helps because it avoids steps, which cause far larger errors than ramps. In `scenario simulate` at 4,000 sites, the agreed instant lowered the peak from 0.49 to 0.10.

Option 4 is in use. On 200 real processes on a shared, busy machine the peak was 0.16 with option 3 and 0.73 with option 4, one run each under different load, so the budget was not raised further.

## Rejected and failed

- Steps at every repeated setpoint, where the promise seemed to allow 10 s. A repeat does not restart that time, so steps prefer a change of the setpoint.
- An arrival phase that drifted by 2 ms per epoch. After a change of the initiator, sites stayed out of phase for a minute, and the total was off by 1% for many seconds.
- Dropping open ramps whenever the membership changed. Ten restarting sites caused an error of 22 tolerances.
- Summing raw readings for status. Readings up to 1 s apart showed 37 kW where the meters showed at most 1.1 kW (200 sites ramping at zero). Each site now corrects its reading by its own writes.

## Steps become ramps

Option 4 still stepped when a site was late, was overshooting, or drained. The fault campaign and tiny fleets showed each kind breaking the tolerance. The error is the timing difference times the rate, so any ramp that is in time is better than a step.

Runs that broke the tolerance: of 300 default scenarios of 300 s with 2 to 20 sites in `scenario simulate`, and of 800 narrow starts of such fleets in the fleet model.

| Option | Simulator | Model |
|---|---|---|
| Steps | 18 | 147 |
| A stop that begins 4 s before the safe distance and is spread over 0.3 points | 7 | |
| The same without steps after a new setpoint | 7 | |
| A stop at the rate that ends 0.5 points beyond the safe distance, from the start of braking | 0 | 10 |
| Plus averaged start times (below) | | 8 |
| Plus spare power (balancing-law.md) | | 7 |
| Plus a stop no nearer than 1.1 points | 0 | 0 |

The last row raised the model's runs that left the band after entering it from 2 to 5 (4 with the final spare power). It was kept because the tolerance is the main job.

**Start times.** Each site averages the initiator's schedule over several results. Median peak error in tolerances, 16 simulated fleets at zero:

| Results averaged | 5 sites, 10 ms jitter | 5 sites, 50 ms | 24 sites, 10 ms | 24 sites, 50 ms |
|---|---|---|---|---|
| 1 | 0.19 | 0.81 | 0.12 | 0.41 |
| 8 | 0.13 | 0.47 | 0.06 | 0.26 |
| 20 | 0.14 | 0.43 | 0.06 | 0.20 |

12 was used until the links measured their peers' clocks (below). The rest was each site's constant bias.

**Returning sites.** A site that one result omitted kept its older results, so it stepped back to full power while the others ramped down for 1.5 s: 1.2 MW too much in seed 2505, and 7 to 23% in a rolling restart of 6 real processes. It now ramps from the result that omitted it. A first offer at full balancing power then gave 0.97% in that restart, and a ramp over four offers 0.33% (one run each on a loaded machine). An uncapped catch-up ramp of 160 kW/s broke a tolerance of 0.8 kW in seed 1168, hence the cap.

**Drains.** Fleet model, one site of a fleet that balances from 20-80%:

| Option | 3 sites: longest time, peak error | 20 sites | 200 sites |
|---|---|---|---|
| A fixed ramp of 12 s | 18 s, 3.65 | 18 s, 0.35 | 15 s, 0.05 |
| 6 s, slowed to what the tolerance allows, at most 48 s | 54 s, 0.91 | 41 s, 0.35 | 12 s, 0.08 |

The second is in use. With 20 of 200 sites draining at once, both exceed the tolerance (3.3 and 2.8); the cause was not found.

## Errors just above the tolerance floor

| Seed or run | Cause | Change |
|---|---|---|
| 2755 | A new initiator's schedule was about 65 ms off the old one. A site that had just joined followed it at once, while the others averaged it in over 12 results | All sites restart the average when the initiator, the gateways or the counted capacity change |
| 2357 | 50 ms of jitter biased the timing of three sites that ramped at the largest forced rate | The budget falls with the measured jitter |
| 354 | A site stopped its center knot at an uncapped rate, although the curve cleared elsewhere | Only cleared power forces a stop, and a catch-up ramp is capped by the current tolerance. The error fell from 3 to 0.2 kW |
| A balanced fleet of 4,000 | Changes of about 2 kW rounded to a demand of zero, so results took effect on arrival | They round up. The simulated peak fell from 24 to 2.4 kW |
| 200 sites in the model | The last idle offers changed, and took effect on arrival | Idle results are ramped. The peak fell from 1.12 to 0.08 tolerances |

The jitter's weight was chosen on small fleets at zero with up to 50 ms of jitter and one outage. The p99 of the peak error was 0.46 tolerances without it and 0.30 with a weight of 6, in 1,500 runs, but slower ramps doubled the missed balance deadlines from 3 to 6. A weight of 5 was used. Keeping the initiator's timer lateness from accumulating gained nothing (0.46 against 0.42), and was dropped.

In the same runs, a site that returned from a battery outage ramped toward a mean that did not yet include it, and then needed a minute to reverse. It now waits for that mean. Forced ramps at the clearing point, tried first, did not fix those runs by themselves. They are kept because they stop a site that spare power moves outward. With all changes, none of 1,500 runs broke a rule, and the largest error was 0.39 tolerances.

Seed 9483 still failed. After three pauses of 0.37 s, two sites estimated the epochs' starts up to 65 ms early, and the error stayed just above the floor. Limiting the growth of the link delay's estimate to 6% per sample shortened the excursion from 18 to 12 s and changed no verdict in 1,000 seeds, so it was dropped.

## A shared time base

Of 110,000 campaign seeds, 59 broke `power_tolerance` or `islands_idle`, and 9 of those through ramp timing. A sender added half the smoothed round trip to an announcement's age, and a site took the earliest copy. That is biased by a share of the jitter per hop, and a pause inflates it. Sites that ramp at 100 to 270 kW/s in a fleet with a tolerance of 1 kW need to agree within about 4 ms, so no average or budget could fix it.

| Option | Outcome |
|---|---|
| Half the least round trip per hop, and the earliest start over many epochs | Not built. A round trip is the sum of two random delays, so its minimum converges slowly, and an overestimate feeds back around the mesh's cycles |
| Ramps on fleet time | Not built. Fleet time came from the same biased ages, and can be unknown or step |
| **Each link bounds its peer's clock from both sides, and keeps the tightest recent bounds** | In use. It needs no common reference, so a new initiator or a merge resets nothing |

The send time takes 14 bits: 6 spare ones, and one byte that the nonce counter gave up. The phase filter, its resets and the jitter's weight in the slew budget were deleted, so sites ramp faster under jitter than before.

Largest error in tolerances, from 1.5 s after a setpoint and 9 s after a fault. Each seed's scenario ran under its own seed and five others:

| Scenario | Averaged arrivals | Link clocks |
|---|---|---|
| 5181 | 1.30 | 0.26 |
| 9483 | 1.68 | 0.26 |
| 20636 | 1.82 | 0.61 |
| 45859 | 2.35 | 0.21 |
| 55369 | 2.60 | 0.28 |
| 61700 | 1.17 | 0.40 |
| 63947 | 1.50 | 0.29 |
| 99836 | 2.52 | 0.54 |
| 108882 | 2.05 | 0.41 |

The same figure over the 1,235 unbalanced fleets of up to 12 sites among seeds 0 to 3999, without derates and ignored setpoints:

| Option | p50 | p90 | p99 | Largest | Missed balance deadlines |
|---|---|---|---|---|---|
| Averaged arrivals | 0.028 | 0.150 | 0.40 | 0.65 | 1 |
| Link clocks | 0.015 | 0.048 | 0.12 | 0.77 | 1 |
| Plus the exact flag (below) | 0.015 | 0.046 | 0.12 | 0.24 | 1 |

Wrong guess: seed 82199 looked like a timing error and did not improve. Two sites probed learned limits at once.

## Ramp or step

Five rules made a result skip its ramp: a site count that fell or grew by a quarter, a capacity in service that fell (which sites also used to request a step), a gap of six epochs, a count of the sites that used the announced result, and relief of a saturated fleet. The guesses failed both ways. In scenario 63594, loss bursts stalled the epochs for 4.4 s, and the sites stepped on arrival although a ramp was exact (6.7 tolerances, 0.10 now). A new initiator announces no result, so the count was never checked for its first one.

Each site now adds a tag of the result that it delivers, in the 16 bits that held the count. That one comparison covers lost sites, restarts, merges, new initiators and battery limits. Only the relief rule remains beside it, because it depends on the setpoint at the time of the write. With 300 simulated sites, recovery from kills (2.22 s) and partitions (2.31 s) was unchanged, and from mixed battery faults fell from 4.74 to 4.51 s.

Results without slew demand still applied on arrival. With 5% loss in bursts and a tenth of the campaign's commands, one of 1,500 small fleets lost the result before such a one and stepped by about 100 kW over 18 ms (1.15 tolerances). Every continuing result now takes effect at the agreed instant, and ramps if either it or its predecessor announces a demand (0.02 tolerances in that run). The rounding of small demands became unnecessary. The simulated balanced fleet of 4,000 has a p99 error of 0.8 kW instead of 1.4 kW, and a peak of 2.6 instead of 2.7 kW.

The first version of the flag let a withheld power hasten the next epoch, which a wiretap can time. Withholding sites are now counted apart from the tags, and move no epoch.

**Idling an unstable component** is a step of megawatts on arrival. In seed 67652 it began 11 s after the last fault, because withheld results alone had changed the site count (282 kW against a tolerance of 3.2 kW). A common fade over 4.5 s cut that to 6 kW but kept it above the tolerance for 3 s, and was dropped. Idling now begins only with an interrupted result, which is a step anyway. Its end was a step too, until [the offers idled as well](loss-bursts.md#resuming-without-a-step).

## Catch-up ramps of a large fleet

4,000 real sites were at 1.1 tolerances for 30 ms, 16 s after every machine had restarted. The first guess was that deleting the jitter's weight had removed the budget's slack. That weight only ever applied to fleets of up to 2,000 sites.

The budget was not in force at all. A site that would miss the balance deadline is capped by itself only, and after a restart that is most sites. In `scenario simulate`, 4,000 sites at 45 to 55% and 18 MW were all killed for 3 s. The root of their summed squared changes per epoch was 4,500 kW for the next 12 s, and still 900 kW when balancing grew by about 14 MW/s, as in the real run. The budget is about 0.6 tolerances of 230 kW. Sites that switch with a spread of 25 ms turn 900 kW into a deviation of about 240 kW, and the real run showed dips of 40 to 330 kW.

| Option | Largest error, 3 to 12 s after the restart | 14 to 24 s after it | Default start: balance time, p99 response |
|---|---|---|---|
| One step per epoch | 168 kW | 20 kW | 48 s, 0.35 s (an earlier run) |
| **Two steps, 350 ms apart, above a demand of 0.5 tolerance floors** | 87 kW | 11 kW | 48 s, 0.35 s |

Each is one simulated run, and the change has not been measured on real machines. It costs one more write per site and epoch. The demand was 0.6 to 1.0 during the first 75 s from the default start, and at most 0.13 in a balanced fleet, which therefore still steps once.

Sharing the cap among the sites was not built. The budget gives each of 4,000 sites about 2 kW per epoch, so a site would need 3 minutes to reach 500 kW, and the deadline allows it a delay of 10 s plus 5%.

## Errors from a battery that has ignored its setpoint

| Seed | Cause | Change |
|---|---|---|
| 246334 | A battery was stuck at -1.2 MW and then stopped answering. Its learned range excluded 0 W, so the site counted as withholding power, and every result applied on arrival for 30 s | A battery without a reading delivers 0 W |
| 24084 | A battery was stuck 3 kW short of its rating. The rating clamped the gain trial's write, and the recovery confirmed a correction of 0.13%, which a slow ramp hid for 11 s | A trial goes no further than the write limit |
