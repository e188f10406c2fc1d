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
  delay is now the middle between the samples on both sides.

An ideal lag is measured within 2%. Only 1,154 of the runs allowed overdrive, because a register that refreshes every
0.15 s gives too few samples of a 70 ms lag.
