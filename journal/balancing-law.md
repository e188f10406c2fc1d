# The balancing law

## Problem

The fleet must balance nearly as fast as a central dispatcher, and then stop charging itself. A site knows only sums, and only its level plus an offset of up to 0.75 points (0.9 until "Scarce power" below). The first law was proportional (12 s time constant, 9 knots ordered by charge). It was not measured on this model; it has no dead band and changes a site's power by up to 4% of its rating per epoch, which the tolerance does not allow (see switching-offers.md).

All numbers are from `examples/fleet_model.rs`, 10 seeds per case below 1,000 sites. Steps 1 and 2 used a simpler bound than the checker's central dispatcher: each site alone at full power.

## What was tried

| Step | Result |
|---|---|
| 1. Speed = 2 × excess distance ÷ horizon, where the horizon is the fleet's mean time to the band. A dead band with hysteresis, and shares weighted by distance. | 4,000 reference sites met the deadline in every run: 4,266 s for a bound of 4,163 s from 20-80%, 47 s for 46 s from a narrow start. Throughput fell to 0.976 of the allowance. |
| 2. Brake early, using up to 4 s (later 7 s) of the 10 s allowance. A site that cannot brake steps to its desired power. | Failed for 2 and 10 sites at zero: the step reversed the site at full power, and 4 to 8 fleets of 10 oscillated for the whole 40,000 s. |
| 3. Step to zero instead, and return slowly. | No lasting oscillation. |
| 4. Order opposing sites by an unclipped bias. | 50 sites from 20-80%: 3,820 s against 3,725 s allowed. Fast low sites outweighed the slow high ones, the curve cleared in its last segment, and the slowest site ran at 74%. |
| 5. Cut opposing sites by their own limit at the second knot. | That case passed (worst seed 3,643 s against 3,818 s). A 0.06C site among 39 faster ones still took 1,555 s against the central 1,069 s, because near the end the horizon is zero and every bias is unbounded. |
| 6. Protect a site by its time to the band relative to the fleet's mean of that time. | Both cases pass. It cost one lane, so the two counts shared one, which limited a fleet to 65,535 sites. |
| 7. One time lane, with the horizon taken as its mean less 330 s. | Removes that limit. The horizon is a strict lower bound only for batteries of about 0.2C or more. |

Step 7 is the law in use. Any lower bound of the central dispatcher's time is a safe horizon: a site whose own time exceeds it runs at full power, so the slowest site always does. A mean is such a bound and, unlike a maximum, is a sum.

## Large commands

Beyond the second knot, every site took a command in proportion to its headroom, the slowest ones included. Sites now offer spare power at the inner knots. Missed deadlines in 912 narrow starts (8, 20 and 100 sites, commands of up to 0.02, 0.25, 0.45 and 0.7 W per Wh) and 120 wide starts (up to 0.02 and 0.3):

| Option | Narrow | Wide |
|---|---|---|
| No spare power | 134 | 8 |
| Spare power over at least 20 s, which also replaces the yielding at the second knot | 60 | 16 |
| Spare power that only adds, at all sites | 53 | 5 |
| The same, except at the slowest opposing sites | 61 | 4 |
| The same over at least 55 s | 64 | 5 |

The third row starved the 0.06C site of step 5 (1,261 s against the central 1,069 s). The last row was kept until "Scarce power": with 20 s, sites whose offset hid that they were outside the band gave too much, and one campaign seed left the band. Eight other choices of the distances and times gave 53 to 71 misses. With equal offsets at all sites, 51 misses fell to 35, so most of the rest is not due to the offset.

The fault campaign did not gain: of seeds 0 to 7,999, 7 missed the deadline before and 10 do now. Of the 13 misses in 10,000 seeds, 8 disappear when the offsets are zero.

## Scarce power

Small fleets also missed the deadline at a command of zero. When the sites on one side of the mean have less power than those on the other, the curve clears far from its center. A site that seemed nearly balanced then got no power, or was pushed outward to serve the others, although its offset could hide that it was outside the band.

The figures are missed deadlines in a scratch model with the real controller, epochs of 750 ms and no network, on 1,500 default scenarios per column with 2 to 24 sites. The last column has 700 starts that are uniform within ±2.7 points. The mean rating is about 1.4 MW per site.

| Option | Peak of 0.045 MW per site | Zero, after an outage | 0.3 MW | 0.8 MW | 2 MW | 2 MW, uniform |
|---|---|---|---|---|---|---|
| Before | 16 | 11 | 19 | 207 | 689 | 84 |
| Offsets of at most 0.75 points (charge-offset.md) | 13 | 6 | 18 | 174 | 670 | 76 |
| Plus new inner knots: a cap of 85%, shorter distances for small sites, a braking limit, and protection only beyond 2.75 points | 0 | 1 | 2 | 79 | 584 | 93 |
| Plus protection from 1.5 times the mean time to the band | 0 | 1 | 2 | 80 | 597 | 78 |
| **Plus 60 s instead of 24 s between the two end distances** | 1 | 1 | 2 | 62 | 581 | 79 |
| The same with 240 s | 1 | 1 | 2 | 53 | 627 | 99 |

The last two rows also have the forced ramps of switching-offers.md. A coordinate search over up to 24 constants lowered its objective by a further 10% at most, and the optimum was flat. In `scenario simulate`, 1,000 default scenarios with 2 to 20 sites went from 11 failures to none, and the campaign from 13 misses to 8. Of seeds 10,000 to 19,999, which were not used for tuning, the 1,080 with a narrow start and the largest commands went from 18 misses to 9.

What did not help:

- Always serving the site furthest from the mean, with no slew limit and no delay: 63 misses in 3,000 runs at zero, against 37 for the old law. It spends the power on sites whose offsets overstate their distance.
- A higher balancing power at the center: 960 against 959 misses of 2,500 at 2 MW.
- Protecting every slow site, as before: 21 against 4 misses of 2,500 at 0.3 MW. It is better for uniform starts under large commands, with 276 against 366.

All 8 remaining seeds have commands above 60% of the rating for about half or more of their last 60 s. Without offsets, 2399, 3418, 6510 and 8902 pass, and 3109, 4828, 5817 and 8397 still fail. The central dispatcher knows which commands follow.

## How few misses are possible

At `d59022d`, 97 of the campaign's first 110,000 seeds miss the deadline, and 95 of those have commands above 60% of the rating. The question was whether a better law could reach zero.

The model has the campaign's fleets, commands and outages, but no network: a site that is cut off is idle. It uses the checker's central dispatcher. Of seeds 10,000 to 509,999, the 4,890 with large commands, a narrow start and 60 s of stable membership can miss at all. An *ideal* law has no delay, no slew limit and a continuous curve. Each second it gives every site a priority, and a common threshold divides the command.

| Law | Sees | Misses per 10,000 seeds |
|---|---|---|
| The product's controller | Offset levels | 12.3 (8.8 in the simulator) |
| The same, with 25 constants of the knots fitted, and a term for recent progress | Offset levels | 10.8 |
| Ideal, ordered by distance | Offset levels | 16.1 |
| Ideal, 10 fitted constants: size, rating and progress since the start | Offset levels | 7.8 |
| Ideal, plus a fitted network with 8 inputs and 8 hidden units | Offset levels | **5.8** |
| Ideal, ordered by distance | True levels | 1.9 |
| Ideal, with the constants or the network fitted | True levels | **1.2** |

The networks and the 25 constants were fitted by an evolution strategy on other seeds. The 10 constants were fitted on the scored seeds, which flatters them.

- The offset causes about four fifths of the best law's misses. With it, distance is nearly useless: the fitted laws give every site beyond 1 point the same priority, and prefer the small, the slow and those that have moved least.
- Without the offset, two different laws stop at the same count. The rest presumably needs the commands that the central dispatcher knows in advance, or is due to the losses that its bound neglects.
- A search is no proof of a minimum. But at 5.8 expected misses, 10,000 seeds pass by luck in 0.3% of the tries, and at 1.2 in 30%.
- The fitted knots gained 12% here, and missed 4 of 1,500 deadlines at the reference's commands instead of none. They were dropped.

With the product's controller, the model's cruder faults cause more misses than the simulator's. The best law avoids half of the model's, and its count is two thirds of the simulator's.

Ordering by the true level would remove most misses. It was not built, because an offer is exposed whenever its site leaves, joins or has one link, and would then give the exact level. Being 0.1 points late under a saturating command harms an owner less than that.

## Outward moves

Five of the 110,000 seeds left the band again under small commands. In three, the second knot or a late brake moved a site outward to speed up the others, although its offset hid that it was at the edge. The other two restarted with a sensor at 0%.

| Option | Model: sites that move 0.15 points outward beyond the safe distance, at small commands | Model: misses of about 2,400 large-command seeds / of 1,000 uniform starts at 2 MW |
|---|---|---|
| Before | 21 | 305 / 120 |
| Outward power of at most the site's share of the command | 6 | 317 / 153 |
| At most twice that share, at the knots of both signs | 7 | 305 / 132 |
| **The same, without the cap of 85% on opposing sites** | 8 | 302 / 127 |

A site that moves outward now also brakes for 0.1 instead of 0.5 points beyond its safe distance. In the simulator, both changes together took 110,000 seeds from 6 to 2 failures of `stay_in_band`, from 97 to 92 of `balance_time` and from 19 to 17 of `power_tolerance`. One part of 4,400 seeds did not finish in each of the two runs.

## The offset conflicts with the deadline

Take three lossless sites at a command of zero. A and B have 1 MWh and 1 MW. C has 4 MWh and 0.8 MW, and is 1.125 points below the mean.

| Fleet | A: distance, offset | B: distance, offset |
|---|---|---|
| 1 | 3.0, -0.75 | 1.5, +0.75 |
| 2 | 1.5, +0.75 | 3.0, -0.75 |

A central dispatcher moves 10 kWh out of one site in 36 s, so both fleets must be in the band at 60 s. Their offset levels are equal, so a law that sees only those dispatches both alike. It must then move 10 kWh out of each of A and B, and C absorbs only 13.3 kWh in 60 s. A law that treats the fleets differently shows a key holder which one it is in, and so both true levels.

This does not prove that a particular seed is infeasible. A search among the default scenarios with 3 to 8 sites, of 2,000 seeds at zero, found no second fleet that conflicts with a seed's own. The checker is unchanged, and reports the misses.

## Wrong guesses

- The overshoot rule took the sign of a zero power as positive. A restarted site below the mean was reset to zero in every offer. The restart test found it.
- The slew rate was derived from the measured interval between offers. Its jitter moved the curves of an idle fleet, and caused errors of 25 tolerances after the first setpoint at 200 sites.
- The charge filter took the smallest change ever seen as the reading's step. When readings became coarser during a run, one site oscillated by ±0.5 points.

## What cannot be met

With offsets of up to 0.9 points, a site at an offset distance of 2.9 points may already be in the band, and one at 1.1 may not be. At 0.06C that stretch takes 1,080 s, more than the 600 s after which sites must stop charging each other. Stopping by the true level would reveal the offset, so the site continues. With 4,000 EIA-860 batteries at zero, throughput is then 1.8 times the allowance in the worst 5 minutes.

With 200 EIA-860 batteries, one fleet needs 135 s against the central 110 s. Its 0.06C site is above the mean and runs at full power throughout. The others balance to 1.07 points of offset level, and their losses lower the mean from 49.805 to 49.760%, which costs that site the 25 s. Stopping them at the true band would reveal the offset.

## Detailed rules

While the fleet balances, the inner knots hold spare power instead of those shares. They decide which sites yield when the command is large, or when the sites on one side of the mean have less power than those on the other:

| Knot | A site that the knot moves toward the mean, or that has room | A site that the knot would move further out |
|---|---|---|
| ±1 | Moves at most about 1.2 points beyond the mean, and no faster than it can brake | Keeps balancing |
| ±2 | Moves on slowly to 2 points | All but stops balancing |

Where its offset may put a site at the edge of the band, it moves outward with at most twice its capacity share of the command, and so not at all at a command of zero. Small sites get shorter distances, because they need little energy. A site that is slower to reach the band than its offset can explain keeps its full balancing power up to ±2.

While a limit keeps any unbalanced site from approaching the mean, a site that may be in the band keeps only the power at ±2 that the command or the other sites' inner knots absorb, and moves outward only in the command's direction. In that direction, the second knot of every free site holds at least a multiple of its capacity share of the command, so that the fastest do not empty first.

The other lanes hold capacity, stored energy, metered power, counts of sites, the time to the band, the slew demand and the figures for status. The sums fit 500,000 sites.

[Leases](../docs/protocol.md#leases) make all sites change together, but only to a few milliseconds, and the error grows with the change between offers.

- The sites share a slew budget in proportion to the current tolerance. It is larger where ramps have finer steps, and smaller on a slow mesh or while any site's ramps may be late.
- A ramp has a [step](../docs/protocol.md#leases) every 50 to 500 ms, depending on the size of the fleet. A site skips the steps at which its power hardly changes.
- A curve that starts from zero reaches its balancing power in 6 s, or 19 s at the coarsest steps, if the tolerance allows. A returning site first waits for a mean that includes its own level, and its first curve is within the slew limit.
- Where sites may not charge each other, a slow inverter takes a share late and gives one up early, so a handover is short of the command rather than beyond it.
- If the budget would make a site miss the balance deadline or cross the band, the site follows the slowest ramp that is in time.

A result applies in one quick ramp at a [takeover](../docs/protocol.md#takeovers), or if a limit withholds half a tolerance of a site's assignment.

A site offers what it can sustain for 10 s, and stops 0.75 points of offset level short of empty and full: 0 to 1.5 true points. Its power tapers over the 0.28 points per C before that stop, so a battery of up to 1.08C gives its rating until 1.8 points from either end. Every write is checked against the limits again, however old its offer is.

| Fault | Reaction |
|---|---|
| Trip, two failed polls 0.5 s apart, or no answer for 2.4 s | Leaves service in the next offer. |
| Charge in steps of up to 1 point | Interpolates with the energy meter. Stops half a step earlier at an owner's limit, because the device may round down or up. |
| Charge jumps | Follows the meter. Accepts the new level after 30 s, unless it is 0%, or after 2 s if the site has read only 0% since it started. |
| Charge reads 0% from the start | Claims the mean level and charges at 5% of its limit until the reading moves. At the site's first start in a fleet that has had no setpoint, the reading counts as true. |
| Charge stuck | Drains after 20 points of travel on the meter alone, or 1.5 points if the stuck value was plausible. Losses and standby consumption do not count, but narrow the charge limits until the reading moves. |
| Energy registers are coarse, stall, read 0, reset, roll over, or disagree with the power by over 20% | Integrates metered power instead. |

`Controller::set_owner_limits` takes a charge range and power limits. The charge range applies to the offset level with the 0.75-point reserve, so the level at which the mesh sees the site stop reveals the limit but not the offset. A power limit below the current power binds at once and leaves the fleet short until the next offer is in use.

- Lost sites hold their balancing flows for 2 s. With round trips of 200 to 300 ms, or long bursts of loss, the takeover can need over 3 s, and under a small command the fleet's power is then outside the range from zero to the command.
- While the end of a hold is uncertain, the fleet can be short by the lost sites' net power, which in a small balancing fleet can exceed the command.
- Sites that die within about 0.15 s of a setpoint hold a part of its step, or its overdrive pulse, which the survivors know only from a grid meter. They also do not finish a balancing ramp.
- In a fleet of thousands with slow links, bursts of loss and a lattice-like mesh, an epoch can take 10 s, and status is as old.
- Power can also leave that range when a battery derates, ignores its setpoint or stops answering, which shows only after a few readings. One that ignores every write first holds its power for the revert timeout.
- When more than half of the sites are down and links lose datagrams in bursts, results omit many sites that hang on one link, and power can miss its deadline by 30 s.
- With round trips above 300 ms, sites never charge each other. They balance only through the split of the command, so not at a command of zero, and without a deadline.
- Starting from zero costs 5 to 15 s of the balance deadline. A fleet that a central dispatcher needs nearly 50 s for can be late, and so can one on slow links.
- Under commands above 60% of the rating, the secret offsets hide which site needs the scarce power. [No law that hides them is as fast as one that knows them](balancing-law.md#the-offset-conflicts-with-the-deadline).
- A battery above 1.08C tapers further than 1.8 points from empty or full, so a saturated fleet of them can fall short there.
- A site below about 0.11C needs more than 600 s for the 1.5 points in which its offset hides whether it is in the band. It can still be charging from other sites then.
- Metered power is the mean of each site's writes from 1.25 to 0.8 s before the epoch, plus the deviation of its newest reading.
  Sites that disagree about that time can misstate it by up to 5% of a small command while balancing ramps.
- An empty site that restarts in an active fleet charges at 5% of its limit until its reading moves, which takes 7 s at 0.5C with a resolution of 0.01 points, and 12 minutes with one of 1 point.

The fleet model tries a change of the law without the mesh:

```sh
cargo run --release -p nexbridge-dispatch --example fleet_model -- --sites 200 --amplitude 0 --seeds 10
```

It runs the real controller and battery model on a mesh that is reduced to its timing, and prints each seed's balance time beside the central dispatcher's, and its largest error. [Performance](../docs/performance.md) has the figures of whole fleets.
