# The mesh against a central dispatcher and textbook push-sum

## Problem

A response time means little without an alternative. The targets were a lower p99 than a well-tuned
central dispatcher under 2% loss, and 20 times less than textbook push-sum. **The first is missed. The
second is met only if push-sum injects the command at 3 sites or fewer.** `docs/peers.md` has the
current figures and commands.

## Real packet loss on TCP

| Option | Outcome |
|---|---|
| netem in a network namespace | The kernel has no netem: "Specified qdisc kind is unknown". |
| A TCP proxy that delays bytes | Not built. It would model retransmission instead of running it. |
| Two namespaces and a relay between TUN devices | Chosen. It reuses the scenario crate's loss and delay model, and dropped 1.97 to 2.00% of the packets when set to 2%. |

The relay has 4 threads per direction. With 4 brokers it delivered 0.1 to 1.6% of the packets more than
5 ms late on an idle machine, and 9 to 20% on a loaded one. The headline figures are from the idle one.

## What each setting gains

4,000 sites, 2% loss, full reversals. Every row has `TCP_NODELAY`, no persistence and no limit on
messages in flight; those were not measured separately. The loaded runs are single runs of 20 setpoints,
three at a time, at a load average of 23 to 56. The idle runs are 3 × 24 setpoints.

| Change from one broker, QoS 0 and a broadcast | Loaded, p50 / p99 (s) | Idle, p50 (s) | Idle, p99 of each run (s) |
|---|---|---|---|
| None | 0.409 / 0.479 | 0.41 | 0.449, 0.609, 0.489 |
| QoS 1 | 0.409 / 0.469 | | |
| One topic per site | 0.410 / 0.460 | | |
| 4 brokers | 0.379 / 0.399 | | |
| 2 copies | 0.339 / 0.399 | 0.35 | 0.379, 1.089, 0.369 |
| 10 ms minimum timeout | 0.329 / 0.340 | 0.34 | 0.350, 0.340, 0.349 |
| 4 brokers, 2 copies | 0.309 / 0.359 | 0.31 | 0.338, 0.389, 0.409 |
| 4 brokers, 3 copies | 0.339 / 0.399 | | |
| 4 brokers, 10 ms minimum timeout | 0.330 / 0.360 | 0.31 | 0.309, 0.309, 0.309 |
| The same with 2 copies | 0.340 / 0.399 | | |

- QoS 1 adds nothing, because TCP already retransmits and no connection breaks.
- Four brokers save 30 ms, presumably by dividing one Mosquitto thread's 4,000 writes.
- Copies and the short timeout both remove the wait of 200 ms, so their gains do not add up. The short
  timeout has the better tail. It includes immediate acknowledgements and linear timeouts for thin
  streams, which were not measured separately.

## Why the dispatcher wins

The target assumed that TCP's retransmission timeout would dominate the tail. It does with default
timers. But the response time is that of the fleet's sum: in a reversal, 0.5% of the power may still be
missing. One retransmission leaves 0.04% of the sites waiting, and a tuned connection makes it after
less than two round trips, while the inverters are still ramping.

The limit for one hop is 0.265 s of inverter lag plus 0.023 s of delay, and the dispatcher is about
0.02 s above it. The mesh takes 0.35 s in the simulator, with no computation time, because its flood
crosses about four links. No faster code closes that gap. It would take more entry sites per gateway,
and at the limit that is the central design.

I then expected 10% loss to reverse the order. It gives a tie: 0.36 to 0.37 s for the tuned dispatcher
on a loaded machine, and 0.36 s for the simulated mesh.

## A mistake that counted against the dispatcher

The first tuned run at 10% loss had a p99 of 2.03 s. In a second run the fleet's power was off by up to
1.2 MW for the first 7 s only, which is about one site's balancing power. The probable cause is
connections that lose handshake packets, start with a long timeout, and deliver their first offer curves
late. A real installation has long-lived connections, so the warm-up went from 8 to 25 s. Three further
runs had a largest error of 0.33 MW. The table above and the run of 311 setpoints used 8 s, so their
outliers may have the same cause.

## Textbook push-sum

The target of 20 times assumed the 10 s that P1 allows. The sum converges sooner than the individual
sites do, because mass is conserved: it is wrong mainly while sites near the injection are clipped to
their power limits. The number of injection points therefore decides the result.

| Injection | p99, reversals (s) | p99, random setpoints (s) |
|---|---|---|
| 1 site | 11.00, which breaks P1 | 10.04 |
| 3 sites | 8.01 | |
| 48 sites | 6.04 | 5.97 |

The mesh's gateways link to 48 sites, so 48 is the fair default, and the ratio is 16. Rounds of 50 ms
give 0.42 s, at 120 datagrams per site and second against the mesh's 23, and still without masks,
balancing or tolerance of crashes.

## The dispatcher with overdrive

Release 0.2.0 [overdrives](overdrive.md) the inverters, which has nothing to do with the mesh. A comparison with
the old dispatcher would credit the mesh with that gain, so the dispatcher got the same feature. These are four runs of 24
reversals each, on 8-core machines, with 4 brokers and the 10 ms timeout.

| Dispatcher | p50 (s) | p99 (s) | Largest overshoot |
|---|---|---|---|
| As before | 0.30 to 0.31 | 0.31 | |
| `--overdrive` | 0.20 | 0.23 | 0.42% |

The mesh's median is below the first row, and its tail is not. It loses to the second row on both.

With kills (`4b51740`), the dispatcher was in tolerance within 2.8 s after 10% of the sites were killed, and within 3.8 s after a
broker was killed for 1 s. Only these maxima were kept, not the single runs.
