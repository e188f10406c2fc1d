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
