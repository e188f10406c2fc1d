# Overdrive for field inverters

## Problem

Commissioning compared an early and a late regression of the lag. A register that refreshes every 0.1 to 0.2 s shows about two
samples of a step, so that test passed 149 of 1,645 fast first-order inverters, and none of second order got a pulse. The mixed fleet was as slow as without overdrive.

## Design

- Weighted least squares fits a dead time and a lag of first or second order to the samples of all steps. A sample's variance is its noise plus
  the slope times the poll interval.
- A fast inverter repeats steps until the fit is precise, at most 140 in all and within 20% of the rating.
- The fit is used only if its mean residuals are small in every part of the response, and if small steps are not earlier than large ones.
- The excess stays at 25% of the step. A second-order lag gets two writes that cancel its poles, with the shortest hold within that bound.

The alternative, a deadbeat step with a fixed hold of 30 ms, reached 0.22 s in a prototype. Its excess is 122% of the step and more, and it overshot by up
to 136% on a busy host. After a crash that excess would flow until the timer expires.

## Results

Of 332 commissionings of fast inverters, half of them at the default 20%, 317 give a model. Simulated, 1,000 sites, 21 reversals from an unbalanced start:

| Fleet | Response before, p50 / longest (s) | After | Largest overshoot before; after (% of the command) |
|---|---|---|---|
| Ideal | 0.16 / 0.17 | 0.16 / 0.17 | 0.04; 0.04 |
| Mixed, commissioned up to the rating | 0.47 / 0.49 | 0.26 / 0.32 | 0.26; 0.27 |
| Mixed, commissioned at 20% | 0.48 / over 3 | 0.24 / over 3 | 4.6; 4.8 |

The last row's worst cases are the same without overdrive. That commissioning does not find the hidden limits above 20%.

The mean step of 12 sites after the default commissioning, without the flood. The time is to within 1% of the step.

| Response | Sites with a pulse | Overshoot, % of the step | Time without; with (s) |
|---|---|---|---|
| First order, 80 ms | 12 | 0.4 | 0.39; 0.14 |
| Second order, damping 0.6, 0.8, 1 | 12 | 0.3, 0.2, 0 | 0.26, 0.34, 0.28; 0.18, 0.17, 0.16 |
| Lags of 75 and 20 ms | 12 | 0.1 | 0.37; 0.16 |
| Five lags of 20 ms | 12 | 1.1 | 0.23; 0.18 |
| Moving average of 60 ms and a lag | 12 | 0.1 | 0.26; 0.12 |
| Falls slower than it rises; faster | 11; 2 | 0 | 0.28, 0.41; 0.11, 0.40 |
| Moving average of 150 ms; slow tail of 5% or 20%; ramp of 500 or 1,500%/s and a lag | 0 to 2 | 0 | Within 0.01 of each other |

A stall of 100 ms at the end of the pulse overshoots by 18% of the step at first order and up to 30% at a damping of 0.6. One of 400 ms gives 27% and 35%.
If a tenth of the fleet stalls, that is at most 7% of a reversal's command.

## What failed

- Whole bins hid a residual that changes its sign. Two of 12 moving averages then got a pulse, and the fleet overshot by 1.3% of the step. Half bins are tested too.
- The ramp regression took a second-order inverter for a ramp-limited one. Letting an adequate fit overrule it is safe only with steps of two
  sizes: steps of one size make a high ramp limit look like a second lag, whose pulse would overshoot a small step by about 9% (computed).
- A power register with a filter of its own still adds to the fitted lag, and no reading can show that.

## Steps that end at the rating

With 50% of excess at every first-order site, the mixed fleet was no faster. I suspected the second-order pulse, but a count showed that a test
up to the rating left 36 of 132 second-order inverters without a model, and a test at 20% none. The rating clips their overshoot, so no linear model fits those steps.
The fit now omits a step that ends within a quarter of its size of the rating, and all 562 fast inverters of that fleet get a model.

| Simulated response: p50, slowest (s) | Before | After |
|---|---|---|
| 1,000 mixed sites, seed 43015 | 0.27, 0.29 | 0.24, 0.25 |
| 4,000, seed 43013 | 0.28, 0.30 | 0.25, 0.26 |

## The error after a test at 20% is no overshoot of a pulse

The same 1,000 sites after the default commissioning are up to 6.3% off, and break P1. The error has one sign whatever the command, builds up over seconds, and is gone
18 s after the start. Balancing then ramps toward the ratings, and meets the hidden limits of 23 sites, each of which takes 1 to 14 s to find. Without those limits
the largest overshoot is 0.96% and P1 holds; without the ramp limits nothing changes. No controller knows such a limit before the power has reached it, so only
a test up to the rating, or a slower first ramp that misses the balance deadline, prevents this.
