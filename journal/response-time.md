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

`f70151d` and `1f06ee0` ran alternately on an idle 32-core machine, with the commands of
[the performance page](../docs/performance.md) and the seeds below. `1f06ee0` precedes `1ea034f` and `7574e9f`, which move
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
