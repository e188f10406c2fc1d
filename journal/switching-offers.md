# Switching from one result to the next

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
