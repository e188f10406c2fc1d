# Overdrive

## Problem

A lag of 50 ms needs 265 ms to bring a reversal within 1% of the command, of a median response of 357 ms
([response-time.md](response-time.md)). The target for the p99 is 250 ms.

## Design

The first write exceeds the final one by 25% of the step, for `lag * ln 5`, which is 80 ms. The lag comes from
commissioning. A larger excess would be faster, but each millisecond of timing error already leaves 0.5% of the step,
which is the whole tolerance of a reversal. I did not try other shares.

The poll that accompanies the second write reads the power at the end of the pulse, and half of its error goes into the
length of the next one. That corrects a wrong lag and the host's mean lateness alike. A register that is not known to be
current may only shorten the pulse, because a stale reading looks like an undershoot.

## Measured

One device, with a profile that says 50 ms. Overshoot is a share of the command.

| True lag | Without overdrive | First pulse | Once adapted |
|---|---|---|---|
| 50 ms | 0.265 s | under 0.085 s, under 1% | the same |
| 45 ms | 0.24 s | 0.15 s, 4.8% | 0.07 s, 0.6% |
| 35 ms | 0.19 s | 0.16 s, 14% | 0.06 s, 0.9% |
| 20 ms | 0.11 s | 0.13 s, 36% | 0.03 to 0.05 s, 2% |
| 70 ms | 0.37 s | 0.32 s, none | 0.32 s when pulses could only be shortened |

Reversals of ideal fleets that balance:

| Fleet | p50 (s) | Longest (s) | Largest overshoot |
|---|---|---|---|
| 200 simulated sites, without overdrive | 0.31 | 0.31 | |
| The same with it | 0.14 | 0.32, the first setpoint | 0.9% |
| 4,000 simulated sites | 0.18 | 0.25, the first setpoint | 0.08% |
| 4,000 processes, first release, three runs | 0.36 to 0.38 | 0.43 to 0.54 | 0.1% |
| The same, first version (`53a4d3c`), alternating | 0.33 to 0.36 | 1.1 to 1.8 | 1.3 to 2.2% |
| 250 processes on 2 busy cores, trimmed both ways | 0.25 | 0.34 | 6.5% |
| 4,000 processes, trimmed both ways (`eb84545`), three runs | 0.26 to 0.30 | 0.61 to 1.26 | 2.3 to 4.9% |

At `eb84545` every response above 0.4 s came in the 5 s after a settlement interval's end; the others took 0.19 to
0.39 s. The target is therefore missed on real processes. The long responses of `53a4d3c` all came within 8 s of the start, while balancing ramped up.

## Wrong guesses

The first version switched itself off if its timer was 5 ms late on average, or if any recent write had taken 40 ms.
With 125 sites per core, all of which write at the same instants, it gained almost nothing. I did not log which of the
two conditions held. Lateness that is steady does no harm once the meter trims it, so the limit is now 20 ms for
devices with a current register, the write time is the shortest of eight, and measured overshoot switches it off too.

The trim first compared the reading with the step's final value. A balancing ramp during the pulse, or the register's
rounding on a small step, then passed for an error of the length, and the next reversal overshot by 2 to 3% in a
campaign. It now subtracts what the lag withholds of such changes, and ignores small pulses. That came after the runs
above, and is not measured on real processes. Neither is timing the pulse from the first write's acknowledgement, which
I did not build.

## The cost of the writes

800 processes on 8 cores, each option on four machines. The figure is the mean response time.

| Option | Response (ms) | Kept |
|---|---|---|
| Before | 255 | |
| The battery's request is sent before the datagrams of the flood | 239 | Yes |
| No read of the scale factor before a write | 220 | No: a device that changes its factor would get ten times the power. `fixed_scale` in a device file omits the read |
| An excess of 12% of the step | 262, with half the overshoot | No |
| An excess of 6% | 274 | No |
| 12% and no read of the scale factor | 214 | No |

I expected a smaller excess to win on a busy host, because it is less sensitive to timing. It does only when the read is gone too.

## Against the first release, at the end of the round

1,000 processes on each of six 8-core machines, which is the density of the headline case. Each run has 35 reversals and one settlement.

| Build | Runs | p50 (s) | Longest (s) | Largest overshoot | Median error | CPU per site |
|---|---|---|---|---|---|---|
| `f70151d` | 2 | 0.36 | 0.39, 0.41 | | 1.3 kW | 0.28 to 0.30% |
| `4a88d05` | 4 | 0.25 to 0.32 | 0.39, 0.43, 0.59, 1.07 | 7 to 12% | 58 to 69 kW | 0.20 to 0.25% |

The median improved and the tail did not. The simulator gives 0.16 s for the same scenario, so the rest is the host: all
sites read, write twice and poll within the same 0.1 s, and a late second write overshoots.

The error was a regression too. I took it for a drift of the gain estimates, but the simulator showed it with exact timing, and only
while the fleet balanced. A site deferred changes below 15% of the tolerance over the root of the site count, as if they were
independent. They are not: many small changes of one sign balance a few large ones, which are written at once. The bound now divides by the site count.

| 1,000 sites | Before | After |
|---|---|---|
| Simulated error, median and maximum | 57 and 263 kW | 0.4 and 23 kW |
| Real processes, median error (4 and 7 runs) | 55 to 75 kW | 2.4 to 4.3 kW |
| Their response time, median and longest of 50 | 0.27 to 0.38 s, 0.43 to 1.49 s | 0.25 to 0.34 s, 0.37 to 1.14 s |

The real runs had only the part above the tolerance's floor removed. The error grew with the site count, so it may explain
the brief excursions of the [run of 100,000 sites](scale-runs.md), which was not repeated.

With the final bound, six runs of 104 reversals and one settlement on those machines kept P1 to P3. Their medians were 0.25 to 0.35 s,
their p99s 0.36 to 0.51 s and their maxima 0.41 to 0.75 s. The median error was 1.2 to 1.8 kW. The same 600 campaign seeds had 36 failures before and after.

## Timing by the writes that were sent

Traces of 75 reversals on 4,000 processes showed that most slow responses were *undershoots*; I had blamed late second writes.
The first write waited for its scale factor while the pulse's timer was already running. The pulse now starts when its write is sent.
Commit `f1467c7` went further: a model of the lag followed the times at which writes left the driver, the meter trimmed that
model's lag, the timer led by its usual lateness, and a second pulse removed what the first had missed.

Each row is one run of 4,000 processes on 32 cores, without settlement. The hosts differ between the groups, and a
difference of 10 ms in the mean is within the noise.

| Option | Reversals | Mean (ms) | Longest (ms) | Overshoot |
|---|---|---|---|---|
| Before | 13 | 258 | 330 | 5% |
| **The pulse starts when its write is sent** | 13 | 237 | 290 | 2% |
| With the model and [equal addresses](cpu-per-site.md#address-randomization), one pulse | 28 | 237 | 320 | 4% |
| A second pulse from an error of 0.5% of the step | 28 | 233 | 320 | 4% |
| A second pulse from 2% | 28 | 222 | 270 | 3% |
| An excess of 12%, one pulse | 28 | 240 | 280 | 2% |
| An excess of 12%, two pulses | 28 | 238 | 390 | 2% |

The model's and the second pulse's own gains are not established by these runs. For one device whose timer was 20 ms late, the
second pulse ended the overshoot in under 30 ms instead of over 80. But small simulated fleets then overshot by up to 22%, and about
half of a campaign's swings came within 0.4 s of a setpoint. Both were removed again.

## One bad reading

In campaign seeds 567, 801 and 913 a reversal overshot by 1 to 6% of the command. In 567 and 801 the previous pulse had met a silent battery or a
pause. Its reading showed an undershoot, and one such reading extends the next pulse by a tenth. An undershoot now counts only as far as the
previous pulse had one too, and a correction or a gap in the readings discards the extension. Those seeds pass. A true lag that exceeds the
profile's takes one more pulse to learn.

## A deadbeat step from the times of the writes

The pulse above was open loop: one length, a counter pulse for lateness, and a switch that ended overdrive at a mean lateness of 20 ms or a write
interval of 40 ms. Now a model of the lag follows the times at which writes leave the driver. Each write gets the largest excess that removes the
model's error no sooner than the next write can follow, so lateness and slow devices lengthen the pulse and no switch remains.

Simulated, 4,000 sites (the grid: 2,869), 17 reversals from an unbalanced start, seeds 43011 to 43014. The *stuck excess* is the largest mean excess of
the sites' setpoints at one instant, as a share of the command. Sites that die at that instant hold their part of it for 2 s.

| Response: p50, slowest (s) | Ideal | Mobile | Grid | Field | Stuck excess: ideal, grid |
|---|---|---|---|---|---|
| Before, 25% (ideal: seed 43001) | 0.16, 0.16 | 0.55, 0.57 | 0.19, 0.22 | 0.28, 0.30 | 50%, 41% |
| 50% at every site | 0.14, 0.15 | 0.54, 0.55 | 0.18, 0.22 | 0.28, 0.30 | **94%**, 64% |
| **By the site's delay behind its neighbors, 10 to 50%** | 0.15, 0.16 | 0.54, 0.56 | 0.19, 0.21 | 0.28, 0.30 | 52%, 51% |

The slowest ideal response is a run's first reversal, for which the delays are not measured well yet.

**A larger excess everywhere was rejected for its cost under faults.** It stays within the 10% that a stall of a tenth of the fleet may cause, but a fifth of the
sites that die in their pulse would put the fleet 20% beyond the command for 2 s instead of 10%. The survivors cannot bound that without delivering less than their share.
No device feature ends a pulse by itself: a revert timer counts whole seconds, and one that reverts to the final value would hold that for ever.

Only the last sites decide the response, so only they need the larger excess. A site cannot know the fleet's distribution, but its neighbors forward or acknowledge
a setpoint as soon as they have it. It shortens its pulse by its mean delay behind them. That delay is antisymmetric on every link, so the mean excess barely changes.

### On a busy host

500 processes on 4 cores of a contended machine, 27 reversals 1.27 s apart, one run each. Equal runs differ by about 10 ms in the mean.
These had 50% at every site whose timer allowed it.

| Guard | Mean response (ms) | Largest overshoot |
|---|---|---|
| The earlier overdrive | 229 | 5% |
| A hold of four times the second largest of eight latenesses, as in the study | 234, 246 | 14%, 11% |
| **Four times the mean lateness, and over 25% only if the jitter is below 1 ms** | 218 | 6% |

I expected the recent peak to predict the next lateness. It does not: the median is 0 ms and the 90th percentile 1 to 124 ms, depending on whether that
setpoint meets an epoch. The peak rule took a tenth of the sites down to an excess of 5%, whose tail cost more than it saved, and let the others overshoot.

A site that is preempted between its clock reading and its write sees an overshoot of up to 12% that the lag did not cause. So an overshoot too now counts only as far as the
previous pulse had one.

The second-order pulse stays at 25%. At 35% it settled 12 to 14 ms sooner, but five lags of 20 ms overshot by 1.7% of the step, and a stall by 45%.
