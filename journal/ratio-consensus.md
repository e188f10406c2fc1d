# One mixing engine, and the mean by ratio consensus

[Overlapping instances](ratio-under-churn.md) have since replaced the schedule, the limits of agreement and the example's constants below.

## Problem

The cooperative asked for masked ratio consensus. The first release sent no weight and held no ratio: setting
every share to zero changed no total. Its `diffuse` did mix, but failed P1 on a healthy mesh at 96 kB/s.

## The engine

`push-sum/src/mixing` serves the mean, settlement's clearing and [`diffuse`](gather-or-diffuse.md).

- **A node stores no mass.** Its mass is its input minus its links' net transfers, so conservation needs no
  bookkeeping, a reset is three assignments, and a node mask needs no retraction.
- **Non-backtracking shares**, except below three links, where mass that must not return would circulate
  unmixed. Two nodes would oscillate with an eigenvalue of -15/16. This was reasoned, not tried.
- **A mask is a sum of three uniform integers.** One uniform has edges, which repeated instances locate much
  faster than a mean. A floating-point Gaussian leaves the low bits of a 128-bit amount unmasked.

## Size and decay of the masks

`cargo run --release -p nexbridge-privacy --example mixing_tradeoff`: 200 equal sites on a random mesh, no loss, one
mesh and one observer. The observer reads all of its links for 2,880 instances. The ratio is its best linear
estimate's error on its most exposed neighbor, over the prior error. Cells are exchanges to 0.02 points / ratio.

| Mask (points) | Decay 0.2 | 0.4 | 0.6 | 0.8 |
|---|---|---|---|---|
| 20 | 13 / 0.071 | 14 / 0.087 | 20 / 0.088 | over 40 / 0.088 |
| 200 | 16 / 0.510 | 17 / 0.617 | 24 / 0.642 | over 40 / 0.643 |
| 2,000 | 19 / 0.978 | **20 / 0.989** | 30 / 0.990 | over 40 / 0.991 |
| 20,000 | 21 / 0.997 | 22 / 0.997 | 34 / 0.997 | over 40 / 0.997 |

Ten times the mask costs three exchanges. A decay slower than the mesh mixes costs ten and buys almost nothing.
2,000 points is the largest size that leaves 32-bit lanes a resolution of 1 Wh and room for large sites.

## Who decides that a ratio is good

| Option | Result |
|---|---|
| A check lane, and an initiator that publishes the gathered mean when any site reports a bad ratio | Not built. A restarted site has no ratio for 30 to 60 s, so one crash a minute would put the whole fleet on the gathered mean most of the time. A neighbor that lies in the last exchanges would go unnoticed |
| **Each site compares its ratio with the gathered mean, and uses that if they differ by over 0.015 points** | The bound of 0.02 points holds by construction, a fault costs only the sites that it touches, and the frame has two lanes instead of three |

The price is that the gathered mean is always announced. Ratio consensus therefore gives the default mode no
privacy or accuracy that the gather lacks. It costs 14 bytes per link and epoch, and no datagram.

## Moving levels

A ratio is the mean of 30 to 60 s ago. Feeding changes into a running instance would send them unmasked, so each
site moves the finished ratio on instead. 1,000 simulated sites under RegD, one crash a minute, starting 3 points apart:

| Moved on by | Sites on their own ratio after the first minute |
|---|---|
| The command | 75% of 400 s: almost none until 140 s |
| The command, and 5% of the fleet's gross power | 99.9% of 200 s |

I expected the command to suffice once the fleet was in the band, at 45 s. Balancing goes on for another minute,
and its losses lower the mean by more than the bound. Learning the loss fraction from successive ratios was not
needed. At 4,000 simulated sites the share is 100% without faults, 91% in a short run with 10% killed, 1% during
a 50/50 partition, and 0% on two regions with 8 bridges.

## The error of the mean in use

[Hiding distances](totals-disclosure.md) shifted both means by up to 0.05 points, against a bound of 0.02. A fleet above 1,000 sites
now hides the same energy as one of 1,000, which is 0.0125 points at 4,000. It therefore hides one of the largest sites, no longer four.
While a site is unbalanced, the ratio may differ from the gathered mean by 0.0055 points, and otherwise by 0.018. Below 4,000 sites
the two goals still conflict, and privacy wins.

With 4,000 simulated sites under RegD for 300 s and one crash a minute, sites used their ratio 100.0% of the time after the first minute. In 1,376
sampled offers it differed from the gathered mean by 0.0007 points at the median, and at most 0.0026. The gathered mean's own age
adds about 0.001 at 180 MW, by calculation, and more than the bound near the fleet's rating.

1,000 real processes on an idle 8-core machine, under the same conditions for 150 s, used their ratio 99.9% of the time, kept P1 and P2,
and sent 2.13 kB/s at the median. On a host at three times its capacity, whose relay was 107 ms late at the median,
300 processes broke P1 and P2 with a share of 10.7%, and a fleet with `diffuse` never came up.

4,000 real processes at `1ad173d` followed RegD for 150 s with one crash a minute. Three runs kept P1 to P4, used the ratio 99.96 to 99.99% of
the time after the first minute, and sent 2.47 to 2.55 kB/s at the median. Their traces do not contain the mean's error.

Sites now log the mean in use, and `lab/runner/measure-mean-error` compares it with the battery models. In one run of 4,000 processes, with 110 s of RegD and
two crashes, the ratio was in use 100.0% of the time after the first minute, and P1 and P2 held. Errors of its 633,450 samples, in points:

| Against the mean of | Median | p99 | Maximum |
|---|---|---|---|
| Offset levels | 0.0016 | 0.0027 | 0.0044 |
| True levels | 0.0143 | 0.0160 | 0.0175 |

The difference is the mean of the secret offsets, which depends on the keys, and can exceed 0.02 by itself. That run started only at the third attempt.
Other programs loaded the host at about that time, but the cause was not established.

With every share set to zero on purpose, three of the five tests in `protocol/tests/mesh/ratio.rs` failed.

## A day

60 simulated sites followed a day of RegD with 2% loss and 1,440 crashes, before the changes of [traffic](traffic.md). P4 and the
invariants held in both modes, so the drift was zero. `gather` kept P1 to P3, with the ratio in use 98.0% of the time. `diffuse` kept P2 and P3, but had
4 wrong status rows, and two recoveries took 10.2 and 16.1 s. The longer one had two crashes 5.6 s apart. With the traffic changes, but
before `diffuse` probed silent links, the drift was zero again, no status row was wrong, and two recoveries were late, by up to 0.8 s.

The same day again, in which P2 to P4 and every invariant held, so the drift was zero:

| Finish | Sites | Commit | P1 |
|---|---|---|---|
| `gather` | 60 | `1ad173d` | Kept. The slowest recovery took 4.1 s, and the ratio was in use 98.1% of the time |
| `diffuse` | 60 | `1ad173d` | Two of 2,880 recoveries were late, by 0.3 and 0.8 s |
| `diffuse` | 24 | With the [flooded flag](gather-or-diffuse.md#sites-that-disagree) | Two recoveries were late, by 0.1 and 1.0 s, and 199 of 655,547 samples broke `no_swing`, the first by 0.28 MW. That was a [lost site's balancing flow](gather-or-diffuse.md#swings-after-a-loss) |
| `diffuse` | 24 | With the stop of balancing | No swing. Two recoveries were as late as before, and 35 status rows were wrong |
| `gather` | 100 | `7e89a26` | Kept. The slowest recovery took 4.2 s, and the ratio was in use 98.9% of the time |
| `diffuse` | 100 | `7e89a26` | No swing. Three checks of the power failed, the slowest recovery took 12.1 s, and 19 status rows were wrong. The first late recovery had two crashes 3.1 s apart |

The days with 100 sites took 39 and 58 CPU-minutes. Days with 200 sites were started and abandoned for lack of CPU time. One with 4,000 sites would take at least 26 and 39 CPU-hours.
