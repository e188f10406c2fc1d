# Keeping background work out of the response time

## Problem

At `ab7833b` the median response was 0.12 s shorter than the first release's, and the p99 was longer: 0.42 to 0.55 s
([response-time.md](response-time.md#runs-of-102-reversals)). `perf` on all cores, binned by time and thread, showed why.

| Work of 4,000 sites and their emulator | Core-seconds, about | Within |
|---|---|---|
| A setpoint | 3 to 4 | 0.2 s |
| An epoch, in three or four bursts | 4.5 | 0.75 s |
| An interval's header, write and first exchange | 5 | 0.5 s |
| A clearing's final sums, signatures and receipts | 8 in settlement's threads alone | 0.5 to 1 s |
| The three gateways' censuses, every 30 s and after each crash | Not profiled; up to 144,000 messages | One flood |

**Roofline.** A setpoint needs all 32 cores for about 0.11 s, and the simulator's response is 0.16 s. Two of these bursts together saturate the host.
The flood then slows, and pulses end late. Each millisecond of that leaves 1% of a reversal's command, which is its whole tolerance.
A site on a machine of its own has none of this.

## Method

Hosts differ by more than most options do. So the command's kilowatts selected the option, in a random order within each run, with a reversal
every 1.0365 s, which covers all phases of an epoch. Each table pools three runs on an otherwise idle 32-core machine. P1 held
unless a row says otherwise. A difference of 20 ms in the mean is within the noise.

## The flood and the pulse

Commit `5557482`, an interval of 30 s, and 44 or 45 reversals per row. All rows have the pause that is described below.

| Option | Mean, p50, p90, maximum (ms) |
|---|---|
| None | 249, 226, 296, 611 |
| A counter pulse | 251, 234, 302, 490 |
| That, and doubled link timeouts for 150 ms | 226, 222, 265, 286 |
| Those timeouts, and the socket unwatched for 45 to 75 ms | 226, 213, 273, 459 |
| All three | 227, 206, 270, 632 |
| All three, with an excess of 15% instead of 25% | 255, 240, 284, 711 |
| All three, with 40% | 233, 233, 293, 652; an overshoot of 15% |
| All three, with a counter pulse of twice the height | 232, 224, 266, 642 |

The doubled timeouts did not repeat their gain: at `8e07d9b` they gave a mean of 251 ms against 240. The unwatched socket would delay a stop order at
every real site to help only a shared host. Neither was adopted. No option removed the maxima, which in the next runs nearly all met a clearing's end.

## Scheduling

From version 6.12, Linux runs the thread with the shorter time slice first. On one core with 100 threads that compute for 1.2 ms and 100 that
wake briefly, all `SCHED_IDLE`, a slice of 0.2 ms cut the p90 of the wait from 87 ms to 0.2 ms. I took that for the solution.

| Option | Result |
|---|---|
| A slice of 0.2 ms for the event loop (`24f8f75`) | **P1 and P3 failed** in three of three runs. The emulator's timing error rose from a p99 of 4 ms to over 550 ms, presumably because a short slice also ends a relay's |
| A slice of 100 ms for settlement's threads, in every other interval of one run on a contended host | The slowest responses at three clearings' ends were 0.37 s and twice over 0.6 s, against 0.55 s and twice over 0.6 s |

Half of a clearing's end is datagrams, which no priority moves. The work has to be spread.

## What was built

- **A pause.** Background threads start no work for 200 ms after a new setpoint, at most once a second.
- **Spreading.** A site delays its last exchange by up to 0.64 s and its receipt by up to 1.28 s. It forwards censuses once per period, which is 0.5 s
  at 4,000 sites. A simulated listing after a 10% kill then takes 5.0 s.
- **A counter pulse.** The write that ends a pulse is computed when the driver sends it, and opposes the overshoot that its lateness has caused.
  Unlike the [second pulse](overdrive.md#timing-by-the-writes-that-were-sent), it uses no reading, never extends a step, and does nothing on a punctual host.

`8e07d9b` and `1188c35` ran alternately with an interval of 15 s, so that half of the setpoints met a settlement. A cell has 49 or 50 reversals.
The second commit also has the [shorter save](settlement-cost.md). The census and the clearing were not timed apart.

| Mean, p90, maximum (ms) | Without spreading | With it |
|---|---|---|
| Neither | 291, 384, 660 | 261, 353, 470 |
| A counter pulse of twice the height | 310, 440, 860 | 293, 415, 750 |
| The pause | 274, 366, 780 | 248, 309, over 1,030 |
| **The pause and the counter pulse** | 241, 283, 490 | **235, 270, 320** |

The response of over 1 s overshot by 2%, 5.3 s after an interval's end. Its cause is unknown; the next slowest of that cell took 370 ms.
The pause alone (`042e210` against `e402324`, three alternating runs) had lowered the median from 0.26 to 0.23 s and left maxima of 0.42 to 0.85 s.

These experiments had a bug: the trim also corrected the lateness that the counter pulse had cancelled, so the next pulses fell short. Now the trim
covers the usual lateness and the counter pulse the rest. That fix was not timed by itself. One run with it, of 41 reversals and two settlements,
had a median of 0.20 s and a maximum of 0.26 s.

## Later attempts that gained too little

The method is the same, with one run per group. The virtual CPUs waited 39 to 210 s for their host.

| Option | Reversals | Mean, p50, maximum (ms) |
|---|---|---|
| `441e9dc`, without settlement: no change | 17 | 208, 199, 270 |
| Setpoint acknowledgements wait for the next datagram, and nothing is retransmitted | 16 | 207, 208, 233 |
| The write that ends a pulse reuses the first one's scale factor | 16 | 198, 202, 238 |
| Both | 15 | 190, 191, 206 |
| The same commit, an interval of 13 s: no change | 38 | 264, 236, 612 |
| The deferred acknowledgements | 40 | 263, 239, 777 |
| `6f3ef59`, without settlement: no change | 19 | 207, 203, 254 |
| The trim ignores any overshoot that the write's latency explains | 20 | 207, 203, 262 |
| That, and the counter pulse covers all lateness | 20 | 202, 197, 257 |
| No trim at all, as a bound | 20 | 196, 194, 260 |
| `7e89a26`, an interval of 24 s: sites with `SCHED_IDLE` | 22 | 223, 208, 472 |
| `SCHED_BATCH`, and `SCHED_FIFO` for relays, batteries and gateways | 22 | 248, 212, over 1,020 |
| `SCHED_FIFO` for all | 22 | 206, 201, 271 |

- The first run made the deferred acknowledgements look like the cure for the tail. The second refuted that. They would also delay a setpoint by up to
  an epoch at a site that has one link left.
- Reusing the scale factor widens the time in which a device can change it unnoticed from one round trip to 80 ms, and the write would then
  be ten times too large. 10 ms are not worth that; `fixed_scale` gives them to devices that never change it.
- After a late pulse, the trim leaves the next ones 1 to 2% short. I expected 30 ms from that, but even without a trim the maximum is the same.
  Keeping overdrive enabled regardless of its lateness gained nothing either.
- Slow responses occur at all phases of an epoch, so postponing its start after a setpoint would not remove them.

## Not built

| Option | Why not |
|---|---|
| Holding epoch frames during the flood | It would delay leases and recoveries at real sites |
| Sending a setpoint only to neighbors that subscribe to it | The unwatched socket suggests a gain of 20 ms at most, and floods would be slow after a fault |
