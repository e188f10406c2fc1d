# Where the response time goes

## Problem

The target is a p99 of 0.5 s, with under 50 ms for everything but link delay and inverter lag.

## Roofline

| Part | Bound |
|---|---|
| Inverter | A reversal is a step of twice the command, so 1% of the command is 0.5% of the step: 50 ms × ln 200 = 265 ms |
| Links | 20 to 25 ms per hop. The simulator, in which computation takes no time, gives 80 ms for the flood |
| Signing, once | 49 to 50 µs, including the key derivation |
| Verification, once per node and before it forwards | 58 to 59 µs. With 125 sites per core that is 7 ms of every core per setpoint |

The signature times are medians of 2,000 calls of `Signed::new` and `is_signed_by` on a value of
120 bytes, in three runs with warm caches.

## Breakdown

The checker's 10 ms resolution is too coarse, so I took two figures per reversal from `power.csv`.
*Settling* interpolates the last crossing of the band logarithmically. *Mean delay* is the area between
the step and the normalized response, minus the inverter's 50 ms. Each row is one run without
settlement on an idle 32-core machine, at `fd69299` (20 sites: `12c1bf8`). "No network" sets
`round_trip_ms`, `jitter_ms` and `loss_percent` to 0.

| Run | Reversals | Mean delay, median (ms) | Settling, median and range (ms) |
|---|---|---|---|
| Simulated, no network | 18 | 0.5 | 265.3 |
| Simulated, reference | 23 | 77.8 | 345.4 (344.5 to 346.4) |
| Real, reference | 23 | 87.8 | 356.7 (354.2 to 377.2) |
| Real, no network | 18 | 28.2 | 295.9 (292.9 to 310.7) |
| Real, no network, 20 balanced sites | 12 | 2.1 | 267.0 (266.7 to 267.8) |

The median of 357 ms is therefore 265 ms of inverter, 80 ms of links and 11 ms of everything else.

- The 20-site run bounds the unloaded path at about 2 ms: signing, HTTP, verification at each hop, the
  emulator and the Modbus write. I did not time Modbus alone.
- The rest is contention between 125 sites per core, which a deployed site does not have. Verification
  on the path itself is about 0.3 ms.
- The parts do not add up. Without link delays the remainder is 31 ms, not 11 ms, presumably because
  all sites then need a core at once. That run overstates the overhead under reference conditions.

Over 321 reversals with settlement and crashes (`e25de69`), the remainder is 40 ms at p99 and 60 ms at
most. The three slowest responses, at 44.7, 460.8 and 501.4 s, were not near a settlement. The ten
reversals within 10 s after an interval's end took 0.36 to 0.39 s.

## What would be faster

None of these was built or tried. The target is met, and 97% of the median is inverter and links.

| Option | Gain | Why not |
|---|---|---|
| Overdrive the inverter to cancel its lag | Part of 265 ms | It needs each inverter's time constant and overshoots when that is wrong. It also needs headroom below the power limit |
| Link every site to a gateway | At most about 55 ms | It is no longer a mesh of neighbors. The [central dispatcher](../docs/peers.md) has this gain |
| Forward before verifying | About 0.3 ms of path | Any member could flood the fleet with forged setpoints |

## Release 0.2.0 against the first release

`f70151d` and `1f06ee0` ran alternately on an idle 32-core machine, with 35 reversals in 70 s,
an interval of 35 s, one crash and the seeds below. `1f06ee0` precedes `1ea034f` and `7574e9f`, which move
the periodic ledger writes, and `340d04b`, which bounds the deferred writes. Their effect is not in these figures.

| Figure | `f70151d`, seed 51 | 52 | 53 | `1f06ee0`, seed 51 | 52 | 53 |
|---|---|---|---|---|---|---|
| Response: p50, maximum (s) | 0.36, 0.39 | 0.37, 0.41 | 0.36, 0.38 | 0.24, 0.34 | 0.26, 0.37 | 0.25, 0.33 |
| Setpoints outside recoveries | 35 | 35 | 35 | 35 | 33 | 35 |
| Responses during a recovery (s) | | | | | 0.46, 2.03 | |
| Overshoot: p50, maximum (%) | | | | 0.35, 5.66 | 0.25, 4.42 | 0.34, 5.08 |
| Time of the crash (s) | 55.62 | 12.97 | 16.14 | 55.62 | 12.97 | 16.14 |
| Recovery from its start (s) | 0 | 0 | 0 | 0 | 1.70 | 0 |
| Save: p50, p99, maximum (s) | 5.96, 7.13, 8.57 | 5.68, 7.41, 8.18 | 5.58, 7.06, 7.89 | 9.05, 10.19, 10.89 | 9.17, 9.81, 9.96 | 8.78, 10.30, 10.38 |
| Start-up (s) | 4.8 | 4.0 | 4.0 | 10.9 | 9.8 | 11.4 |
| CPU: p50, maximum (%) | 0.174, 0.274 | 0.178, 0.270 | 0.174, 0.262 | 0.170, 0.428 | 0.169, 0.428 | 0.169, 0.417 |
| Memory: p50, maximum (MiB) | 1.19, 1.20 | 1.19, 1.20 | 1.19, 1.20 | 1.37, 1.42 | 1.37, 1.42 | 1.37, 1.42 |
| Traffic: p50, maximum (kB/s) | 4.68, 7.84 | 4.62, 7.79 | 4.70, 7.87 | 3.28, 9.69 | 3.19, 8.91 | 3.30, 9.63 |
| P1 to P3; P4 | pass; no case | pass; pass | pass; pass | pass; no case | pass; pass | pass; pass |
| Wall time; host CPU time (s) | 93; 1,032 | 103; 1,105 | 102; 1,064 | 115; 1,233 | 114; 1,211 | 113; 1,196 |
| Virtual CPUs' wait for the host (s) | 2.1 | 3.5 | 2.1 | 5.6 | 1.6 | 2.6 |

- The median gains about 0.11 s and the maximum about 0.05 s. The p99 target of 0.25 s is missed.
- The cause of seed 52's recovery of 1.70 s is unknown. One site of 4,000 is far below the tolerance, so the lost
  power alone does not explain it.
- My script for each setpoint's response returned the whole setpoint spacing for every setpoint of both releases, so its
  output was discarded. When in a run the slow responses occur is therefore unknown. The table has the runner's figures.
- Six further cases were planned and not run, for lack of time: kills and pauses, partitions, mixed inverters, one
  crash a second, steady-state cost, and 10,000 sites.

## Runs of 102 reversals

`f70151d` and `ab7833b` ran alternately with the commands of [the performance page](../docs/performance.md); the input files had equal checksums.
The later changes of the inverter's estimator, up to `2e9f54c`, are not in these figures. *Wait* is the time that the 32 virtual CPUs waited for their host.

| Figure | `f70151d`, seed 141 | 142 | 143 | `ab7833b`, seed 141 | 142 | 143 |
|---|---|---|---|---|---|---|
| Response: p50, p99, maximum (s) | 0.36, 0.39, 0.43 | 0.36, 0.39, 0.39 | 0.36, 0.40, 0.40 | 0.25, 0.42, 0.45 | 0.24, 0.47, 0.65 | 0.24, 0.55, 0.85 |
| Responses during a recovery (s) | | | | 0.27, 0.61 | | |
| Overshoot, maximum (%) | | | | 6.99 | 5.16 | 5.70 |
| Dispatch error: p50, maximum (kW) | 0.2, 75 | 0.3, 72 | 0.3, 66 | 0.9, 946 | 0.8, 793 | 0.9, 877 |
| Save: p50, maximum (s) | 5.82, 8.85 | 6.15, 7.74 | 5.50, 7.75 | 8.98, 10.31 | 8.20, 8.92 | 8.55, 9.50 |
| CPU, p50 (%) | 0.160 | 0.159 | 0.164 | 0.151 | 0.146 | 0.146 |
| Traffic, p50 (kB/s) | 4.46 | 4.45 | 4.42 | 2.71 | 2.51 | 2.58 |
| Wait (s) | 19 | 18 | 9 | 48 | 10 | 6 |

P1 to P4 passed in all six. The median gains 0.12 s, and **the p99 is worse than the first release's in every pair**.

The intervals end at 95 and 190 s. In all three runs the two slowest responses are at 99.5 and 194.9 s, 4.5 and 4.9 s after those ends: 0.45 to 0.55 s and
0.61 to 0.85 s. The least contended host has the slowest, so the cause is a phase of the settlement and not the host. It was not profiled.
The runner counts seed 141's 0.61 s as part of a recovery of 1.06 s from a restart at 194.4 s, which is probably the same effect.
Runs of 33 reversals with an interval of 35 s did not show it. Away from settlements the slowest response is still 0.42 s.

## Other workloads on 4,000 processes

Each cell lists the runs in the order of their seeds. Responses are those outside recoveries. Promises that are not named had no case.

| Workload | Commit, seeds | Response p50 (s) | Maximum (s) | CPU (%) | Traffic (kB/s) | Wait (s) | Promises |
|---|---|---|---|---|---|---|---|
| RegD, 150 s, interval 70 s, one crash a minute | `1ad173d`, 101 to 103 | 0.16, 0.14, 0 | 1.92, 0.28, 0.44 | 0.141, 0.146, 0.143 | 2.47, 2.55, 2.50 | 6, 11, 12 | P1 to P4 pass |
| 33 reversals, interval 35 s | `5adfe0a`, 111 to 113 | 0.22, 0.22, 0.24 | 0.28, 0.33, 0.33 | 0.141, 0.145, 0.146 | 2.54, 2.59, 2.56 | 19, 6, 11 | P1 to P3 pass |
| The same with `grid_meter_offset_mw = 1000`, alternating | The same | 0.22, 0.24, 0.22 | 0.34, 0.34, 0.40 | 0.208, 0.205, 0.205 | 2.82, 2.75, 2.75 | 2, 17, 5 | P1 to P3 pass |
| Mixed inverters, 14 reversals 5.03 s apart, interval 35 s | `f8e9a94`, 121 to 123 | 0.48, 0.46, 0.47 | over 5, 0.61, over 5 | 0.140, 0.129, 0.141 | 2.44, 2.37, 2.72 | 30, 2, 7 | P1 **fails**, passes, passes; P3 passes |
| The same | `28ae69b`, 123 | 0.49 | 3.62 | 0.146 | 2.50 | 46 | P1, P3 pass |
| Mixed inverters, RegD, 66 s | `f8e9a94`, 121 to 123 | 0, 0.13, 0.06 | 0.31, 0.83, 0.35 | 0.143, 0.149, 0.140 | 2.64, 2.76, 2.55 | 2, 18, 6 | P1 **fails**, **fails**, passes; P3 passes |
| The same | `28ae69b`, 121 | 0 | 0.33 | 0.155 | 2.75 | 6 | P1, P3 pass |
| `diffuse`, 10% killed, 45 s, interval 40 s | `1ad173d`, 101 to 103 | 0.18, 0.25, 0.21 | 10, 10, 10 | 0.199, 0.201, 0.200 | 5.01, 5.03, 5.11 | 4, 11, 11 | P1 **fails** in all |
| `diffuse`, no fault, 30 s, with a trace | `c8487c4`, 102 | | 10 | | 4.76 | 7 | P1 **fails** |
| `diffuse`, 10% killed, 70 s, no settlement | `7c05eae`, 102 to 104 | 0.26, 0.20, 0.24 | 10, 10, 10 | 0.199, 0.178, 0.177 | 4.76, 4.70, 4.70 | 8, 2, 3 | P1 **fails** in all |
| The same, 52 s | `87bc97e`, 101 to 103 | 0.19, 0.24, 0.25 | 9.35, 7.37, 8.20 | 0.185, 0.191, 0.184 | 4.86, 4.98, 4.97 | 18, 17, 16 | P1 passes |
| Constant 180 MW; kills, partitions and pauses, 15 s apart | `28ae69b`, 151 | | | 0.192 | 3.28 | 63 | P1, P3, P4 pass |
| One crash a second, 50 s | `28ae69b`, 152 | 8.66 | 8.66 | 0.161 | 3.01 | 27 | P1, P4 pass |

- **RegD** started 17,000, 34,000 and 51,000 s into the day, and at multiples of 19,000 s with mixed inverters. With ideal inverters, sites used their own ratio
  for at least 99.96% of the time after 62 s. In each run one of the two crashes needed a recovery, of 1.1 to 1.5 s. The traces do not hold the error of the mean in use.
- **Audits.** The gateways' logs show four audits of 10 to 11 s per run, and no exclusion. Memory was 1.60 MiB at the median and at most 2.07 MiB.
- **Mixed inverters.** Every failure was in `truthful_status`, by 5.8 to 6.5 MW in the first wrong row. At `f8e9a94`, seed 123 of the reversals missed its first two setpoints for seconds, by up to
  180 MW, and the logs had 362 reports of a battery that does not follow its setpoint. At `28ae69b` that seed had none, but 8 sites of the RegD run and 10 of the
  run with kills and pauses reported a battery out of service. Their causes were not read. The failed reversal seed 121 and RegD seed 122 were not repeated. The largest overshoot was 3.8%.
- **`diffuse`** left the tolerance before any fault, until [the sites agreed on the ramp](gather-or-diffuse.md). At `87bc97e` a kill takes 5.4 to 8.2 s to recover from,
  and every start needed a second attempt, even with `--startup-time 40`.
- **Recoveries** of seed 151 took 1.88 and 2.11 s after a kill, 1.96 and 2.11 s after a partition's start, 0 and 2.25 s after its end, and 1.73 and 2.16 s after a pause.
  At one crash a second, the median was 2.65 s from a kill and 3.05 s from a restart, the maximum 5.76 s, and the slowest save 11.5 s.

## After spreading the background work

`f70151d` and `55230fb` ran alternately, as in the runs of 102 reversals, and both without address randomization.
[background-load.md](background-load.md) has the changes.

| Figure | `f70151d`, seed 401 | 402 | 403 | `55230fb`, seed 401 | 402 | 403 |
|---|---|---|---|---|---|---|
| Response: p50, p99, maximum (s) | 0.36, 0.44, 0.49 | 0.36, 0.40, 0.41 | 0.36, 0.40, 0.41 | 0.22, 0.30, 0.31 | 0.22, 0.33, 0.51 | 0.23, 0.33, 0.60 |
| Responses above 0.25 s, of 101 | 101 | 101 | 101 | 16 | 13 | 22 |
| Save: p99, maximum (s) | 7.18, 7.96 | 6.58, 10.62 | 8.24, 8.99 | 8.48, 8.72 | 8.50, 15.33 | 8.22, 8.49 |
| CPU, p50 (%) | 0.148 | 0.150 | 0.149 | 0.152 | 0.157 | 0.155 |
| Traffic, p50 (kB/s) | 4.45 | 4.51 | 4.45 | 2.41 | 2.42 | 2.43 |
| Wait (s) | 84 | 12 | 9 | 10 | 11 | 11 |

P1 to P4 passed in all six, and no setpoint was set aside for a recovery. The p99 is better in every pair, and **the maximum is worse in two**.
All three maxima are at 95.4 s, where the interval's header, its write and the first exchange now coincide. That burst has not been spread.
Seed 402 has the slowest save of both releases. A crash during the clearing, whose neighbors wait for the gateways' deadline of 15 s, would explain it; I did not check.

## After the status rewrite

`7e89a26` and `7a9272a` ran alternately with 35 reversals in 70 s, an interval of 36 s and one crash.

| Figure | `7e89a26`, seed 601 | 603 | `7a9272a`, seed 601 | 603 |
|---|---|---|---|---|
| Response: p50, maximum (s) | 0.26, 1.78 | 0.22, 0.27 | 0.37, 1.53 | 0.22, 0.31 |
| Overshoot, maximum (%) | 3.4 | 3.7 | 2.8 | 7.0 |
| Save, maximum (s) | 9.9 | 8.2 | 11.6 | 9.0 |
| CPU, p50 (%) | 0.175 | 0.157 | 0.203 | 0.167 |
| Traffic, p50 (kB/s) | 2.80 | 2.52 | 3.29 | 2.61 |
| Wait (s) | 217 | 2 | 354 | 7 |

P1 to P3 passed in these four. Both runs of seed 602 exceeded my timeout of 140 s, probably because the fleet needed a second start.
One pair on a quiet host cannot tell whether the later commit is slower; it may cost 6% more CPU.

## The calm response at 4,000 simulated sites

At `a40cd63c`, on fresh seeds, with `--pattern reversal --spacing 2.03 --duration 203 --settlement-interval 65 --crash-period 60`. The mobile run lasted
only 41 s, without a crash or a settlement. [Overdrive](overdrive.md), [the flood](setpoint-flood.md) and [the lag's fit](lag-fit.md) give each change's own gain.

| Condition, seeds | Setpoints | p50, p99, slowest (s) | Required p99; aim | Largest overshoot | Promises |
|---|---|---|---|---|---|
| Ideal inverters, 43101 | 100 | 0.15, 0.15, 0.16 | 0.15; 0.11 | 0.06% | P1 to P4 pass |
| The grid's links, 43131 and 43132 | 100 each | 0.17, 0.19, 0.20 | 0.21; 0.16 | 0.06% | P1 to P4 pass |
| Mobile links, 43113 | 20 | 0.51, 0.55, 0.55 | 0.55; 0.46 | 0.03% | P1 and P4 pass |
| Field inverters, 43121 | 100 | 0.24, **1.62**, 1.67 | 0.30; 0.17 | 1.04% | **P1 fails** `calm_tolerance` |

The field inverters' three slow responses are all in the first 10 s, while balancing ramps up and the power is just over 1% off, over a second after a setpoint.
The other responses take at most 0.26 s. `df7d0591` fails the same rule on that seed's sites, by 1.5%. Seed 43013 stays within 0.5%.

A later trace of that seed's first 10 s stayed within 0.83%. The error starts with the balancing ramp, has one sign under both commands, and is a sawtooth from 0.22 to 0.83% with the period of the
ramp's steps, 0.5 s. So it is neither a setpoint's nor a fault's. I infer that the slow inverters as a group ramp against the fast ones, and follow each step later than their commissioned delay says. That is not tested.

The aims need an excess of 50% and more at every site, which a crash during the pulse forbids, or a mesh of fewer hops.

### Open

- The central dispatcher's sites use the new controller, but the comparison was not run again.
- On an overloaded host, a site now makes two to four writes per setpoint, where it used to end overdrive and make one. A limit of two pulses, or no correction
  with a small excess, would save some. Neither was timed.
- A paced device's false warning of an estimated bill did not appear in seven starts, with pauses of 0.3 and 1 s, commissioned or not.
