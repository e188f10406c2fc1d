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

## The tools and all their runs

The figures of Nexbridge in this section are from before release 0.3.0.

All figures are for 4,000 sites, round trips of 40 ms with 10 ms jitter, and 2% loss each way unless
stated. Response times are for reversals between ±180 MW, sampled every 10 ms. Without
[overdrive](../docs/inverters.md), the inverters alone need 0.265 s for such a reversal.

| Design | p50 (s) | p99 (s) |
|---|---|---|
| Central dispatcher over Mosquitto, tuned, with overdrive | **0.20** | **0.23** |
| The same without overdrive | 0.31 | 0.31 |
| [Nexbridge](../docs/performance.md) | 0.22 to 0.23 | 0.30 to 0.33 |
| Central dispatcher with default TCP timers and one broker | 0.41 | 0.45 to 0.61 |
| Textbook push-sum, one exchange per second | 5.4 | 6.0 |

The central dispatcher needs root, `mosquitto`, `iproute2` and `/dev/net/tun`. The brokers and the dispatcher run in one
private network namespace and the sites in another. A relay between two TUN devices delays and drops
IP packets, so each site's connection uses the kernel's real TCP loss recovery.

Each site publishes its offer curve once a second. The dispatcher broadcasts each setpoint with the
summed curve, at QoS 0 with `TCP_NODELAY`, and the sites apply it with the product's controller.

| Option | Effect |
|---|---|
| `--broker-count N` | Divides the sites among N Mosquitto processes, each of which has one thread. |
| `--min-rto-ms MS` | Replaces TCP's minimum retransmission timeout of 200 ms, and disables delayed acknowledgements and exponential backoff. Both ends need it. |
| `--copy-count N` | Publishes each setpoint N times, so that TCP detects a loss without a timeout. |
| `--overdrive` | Overdrives each inverter as a site does. Its row above is from 4 runs of 24 setpoints on 8 cores. |
| `--qos 1`, `--per-site-topics` | Acknowledged delivery, and one message per site. Neither is faster. |

Mosquitto 2.0.11 on an otherwise idle 32-core virtual machine. Ranges are over 3 runs of 24 setpoints,
so each p99 is its run's maximum. These runs had 8 s of warm-up instead of the tool's 25 s, which may
overstate the maxima with default timers.

| Loss | Configuration | p50 (s) | p99 (s) |
|---|---|---|---|
| 0% | One broker | 0.33 to 0.34 | 0.34 to 0.35 |
| 0% | 4 brokers, 10 ms minimum timeout | 0.30 | 0.31 |
| 2% | One broker | 0.41 | 0.45 to 0.61 |
| 2% | 2 copies | 0.35 to 0.36 | 0.37 to 1.09 |
| 2% | 10 ms minimum timeout | 0.34 | 0.34 to 0.35 |
| 2% | 4 brokers, 2 copies | 0.31 | 0.34 to 0.41 |
| 2% | 4 brokers, 10 ms minimum timeout | 0.31 | **0.31** |

The next rows are from a heavily loaded machine, where the relay delivered some packets
more than 5 ms late (9% in the first row). The tool prints that share for every run.

| Loss | Configuration | Setpoints | p50 (s) | p99 (s) |
|---|---|---|---|---|
| 2% | 4 brokers, 10 ms minimum timeout | 311 | 0.32 | 0.34 |
| 10% | 4 brokers, 10 ms minimum timeout | 3 × 31 | 0.34 | 0.36 to 0.37 |
| 10% | One broker, default timers | 3 × 31 | 1.02 to 1.09 | over 2 |

### Where each wins

| | Central dispatcher | Nexbridge |
|---|---|---|
| Response time | Less when tuned | A lower median than an untuned dispatcher's under loss |
| Traffic sent per site | 0.17 kB/s | 2.5 to 2.7 kB/s |
| Charge levels | The dispatcher and the brokers receive every site's | Masked |
| Links | Every site needs a route to the brokers | Neighbors only |
| 10% of the sites killed | Recovers within 2.8 s | Recovers within [2.1 s](one-machine-runs.md#recovery) |
| Failure of the center | Recovers within 3.8 s after a broker is killed for 1 s. A longer outage needs a standby | A minority of the gateways may fail |

The comparison favors the dispatcher. It has no TLS, signatures, Modbus, settlement or delay to its
brokers, its sites are tasks of one process, and it omits its periodic command within 0.3 s of a
setpoint. Its only faults are kills of sites and brokers, and it does not support loss bursts.

### Textbook push-sum

```sh
target/release/nexbridge scenario generate slow --duration 1515 --spacing 15.03 --pattern reversal
target/release/examples/push_sum slow
```

This is running-sum push-sum on virtual time, with capacity as the weight. Each change of the setpoint
is injected as mass, and each site delivers its capacity times its ratio, within its limits. It neither
masks nor balances. There are 101 setpoints.

| Option | p50 (s) | p99 (s) |
|---|---|---|
| None: 1 s rounds, injection at 48 sites | 5.39 | 6.04 |
| `--entry-site-count 3` | 7.41 | 8.01 |
| `--entry-site-count 1` | 9.81 | 11.00 |
| `--round-ms 200` | 1.12 | 1.31 |
| `--round-ms 50`, which is 120 datagrams per site and second | 0.39 | 0.42 |

### Gather and diffuse

```sh
lab/peers/compare-finishes 4000 1    # site count and seed
```

The script simulates the product with each value of [`finish`](../docs/protocol.md#settings), under a constant
180 MW and several faults. [The protocol](../docs/protocol.md#ratio-consensus) describes both, and
[the journal](diffuse-through-crashes.md) has the figures.

The script also runs `examples/convergence`, an unmasked model of mixing on the largest component that
remains. It counts the exchanges until every site's estimate of a total is within 1%, in 5 runs per
seed. Gather needs 2 exchanges on any mesh.

| Mesh | Uniform shares | Non-backtracking |
|---|---|---|
| Random | 32 to 37 | 14 to 17 |
| 10% killed | 38 to 45 | 15 to 17 |
| 50% cut off | 127 to 449 | 38 to 107 |
| 67% cut off | 717 to 1,374 | 145 to 240 |
| Two regions, 8 bridges | 4,920 to 5,239 | 3,064 to 3,233 |

### Tests

`cargo test -p nexbridge-peers` needs neither root nor Mosquitto. With both, `-- --ignored` runs the
central dispatcher over lossy TCP.
