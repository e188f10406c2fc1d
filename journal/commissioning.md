# Measuring an inverter

## Problem

The first commissioning tested 2% of the rating for 1.5 s and stored nothing. It passed devices that the controller
could not run. The estimator needs gain, offset, noise and a settling time, and overdrive needs the lag within 5%.

## Decisions

| Question | Options | Choice |
|---|---|---|
| How do 4,000 sites get profiles? | Over Modbus before time 0: half a minute for an ideal device and minutes for a slow one, in every test, and it moves the initial charge. Or the same state machine on virtual time. | Virtual time, under 1 ms per site. It sees only quantized readings with jittered times. It does not cover the Modbus path, which has tests of its own. |
| How are the dynamics fitted? | An iterative fit of a full model (not built), or two regressions of the time: on the logarithm of the remainder, and on the distance. | The regressions. The better one decides between lag and ramp. A lag is of first order if its early and late halves agree within 15%; critical damping gives about 40%. |
| What about a hidden limit below the test power? | One step to 20% reads a limit of 10% as a gain of 0.5, and refuses a usable device. | Steps of doubling size. Only those that a larger one exceeded enter the fit. |
| What test power? | 20% is gentle. The rating finds hidden limits, whose first contact otherwise comes at any time during balancing. | 20% for the owner's default and the rating in scenarios, where `commissioning_percent` selects either. |

## What failed

Counts are of 40,000 runs: 20,000 mixed inverters at both test powers.

| Version | Refused | Delay off by more than itself plus 0.1 s |
|---|---|---|
| A register that is constant for 4 s has no noise | 628 | 3,014 |
| Constant for 10 s; steps dithered against the refresh; delay from the first sample past 63% | 0 | 0 |

- Two noisy samples 3 s apart are equal about once in 70, and the procedure then waited for a silence that never came.
  My first guess was too few noise samples. Doubling them left the failing case unchanged.
- Each step began a whole number of refresh periods after the previous sample, so all steps were sampled at one phase.
- The first sample past 63% is late by a part of the refresh period, which misaligned the ramps of slow sites. The
  delay then became the middle between the samples on both sides, and later [an area](#the-delay-as-an-area).

An ideal lag is measured within 2%. Only 1,154 of the runs allowed overdrive, because a register that refreshes every
0.15 s gives too few samples of a 70 ms lag.

## The delay as an area

Of 32 fleets of 200 standard inverters, 6 broke P1 while balancing began, and so did 5 of 32 slow ones. Their error was constant
during the ramp and ended with it. Each site writes ramps early by its measured delay, so that error is the sum of each rate times the
error of that delay. The two samples around 63% of a step gave the delay only to 4% of the refresh period.

The time by which a linear device trails a ramp is the area between a step and its response. The samples of all steps, sorted by their
time since the write, give that area without a model. The polls now stay at 10 ms. I did not measure those two changes apart.

| Standard deviation of the delay (ms), test at 20% / 100% | Fast | Standard | Slow | Slow, without noise |
|---|---|---|---|---|
| Samples around 63% | 11 / 10 | 46 / 44 | 114 / 113 | 136 / 135 |
| Area, with unseen refreshes inferred from the period | 3 / 2 | 11 / 5 | 29 / 12 | 173 / 174 |
| **Area, from one mean spacing before the first sample** | 3 / 2 | 10 / 5 | 29 / 12 | 26 / 35 |

A slow register without noise changes too rarely to show its period, which is why the second row fails there.

| 200 sites, largest error from 4.5 s after a reversal (kW), median / worst run | Standard | Slow |
|---|---|---|
| Before, seeds 1 to 32 | 61 / 334 | 62 / 422 |
| The area alone, same seeds | 38 / 69 | 25 / 204 |
| All changes, seeds 1001 to 1064 | 42 / 163 | 22 / 56 |

The 204 kW were one site of 3.8 MW that commissioning had refused as unsettled. Its register has steps of 1 kW, and had presumably repeated a noisy value
for 10 s, which counted as no noise. A register that has moved must now be constant for that much longer.

A ramp rate derived from the delay's uncertainty was not built. With the old estimate it would have had to halve the rate, at the cost of P2.

What remains comes from the ratings. They clip the sites whose gain is underestimated, and not the others, so the errors no longer cancel. After a test at 20%,
that was about 100 kW of 200 standard sites' error, and 2 of 16 fleets took 3.6 and 4.5 s. Offering one standard deviation less than the rating
should remove most of it, and was not tried. Hidden limits above the test power cost more, at 7 to 10 s.
