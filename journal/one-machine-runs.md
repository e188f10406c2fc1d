# 4,000 sites on one machine, in releases 0.1.0 to 0.3.0

These response times omit the setpoints that meet a fault. [The manual](../docs/performance.md) has the current figures.

With 4,000 sites, the median response takes 0.23 s, and the p99 is 0.31 to 0.37 s.
**The target, a p99 of 0.25 s, is missed.** In longer runs of 0.2.0, the slowest response, up to 0.60 s, came 0.4 s
after the end of a settlement interval. The simulator, in which computation takes no time, gives 0.16 s. The rest is
contention between 125 sites per core. On a virtual machine whose host is busy, responses have taken up to 1.8 s.

Other pages cover [many machines](../docs/scale.md), [other designs](../docs/peers.md), [commands](../docs/command-timings.md) and
[the simulator](../docs/simulator.md).

## Method

```sh
nexbridge scenario generate scenario --sites 4000 --seed 401 --duration 207 --pattern reversal --spacing 2.03 \
    --settlement-interval 95 --crash-period 60
nexbridge scenario run scenario --output results --trace-interval 5
```

This [runs real processes](../docs/running-scenarios.md): 4,000 sites of uneven sizes with ideal inverters, and 3 gateways, with 2% loss
each way, 40 ms round trips and 10 ms of jitter. A run has 102 setpoints that alternate between ±180 MW, two settlements
and one crash a minute. [Scenarios](../docs/scenarios.md#figures) defines the figures.

The machine is an otherwise idle 32-core AMD EPYC virtual machine on a shared host. Both releases ran the same three scenarios,
alternately, and ranges are over those runs. [The journal](response-time.md#after-spreading-the-background-work) has the commits,
the host's contention and every run on this page. The commits differ between the tables and between rows.

## Results

Releases 0.2.0 and 0.3.0 ran that scenario with `--duration 110` alternately, three times each. With 55 setpoints, the p99 is the maximum.
P1, P2 and P4 passed; it is too short for P3.

| Figure | 0.2.0 | 0.3.0 |
|---|---|---|
| Response time, p50 (s) | 0.21 to 0.23 | 0.23 |
| Response time, p99 (s) | 0.28 to 0.35 | 0.31 to 0.37 |
| Overshoot, maximum (%) | 2.9 to 4.6 | 2.4 to 6.1 |
| CPU per site, p50 (% of a core) | 0.15 to 0.17 | 0.16 to 0.17 |
| Traffic sent per site, p50 (kB/s) | 2.35 to 2.43 | 2.60 to 2.64 |
| Memory per site, maximum (PSS, MiB) | 1.45 | 1.95 to 1.98 |
| Start-up (s) | 10.2 to 14.7 | 14.5 to 17.6 |

The full scenario gave these figures for the earlier releases:

| Figure | Target | 0.1.0 | 0.2.0 |
|---|---|---|---|
| Response time, p50 (s) | | 0.36 | 0.22 to 0.23 |
| Response time, p99 (s) | 0.25 | 0.40 to 0.44 | **0.30 to 0.33** |
| Response time, maximum (s) | | 0.41 to 0.49 | 0.31 to 0.60 |
| Overshoot, maximum (%) | | Not reported | 3.3 to 3.6 |
| Save time, p50 (s) | | 5.8 to 6.0 | 7.9 to 8.0 |
| Save time, p99 (s) | | 6.6 to 8.2 | 8.2 to 8.5 |
| Save time, maximum (s) | 10 | 8.0 to 10.6 | **8.5 to 15.3** |
| CPU per site, p50 (% of a core) | 0.1 | 0.15 | **0.15 to 0.16** |
| CPU per site, maximum (% of a core) | | 0.23 to 0.24 | 0.29 to 0.30 |
| Traffic sent per site, p50 (kB/s) | 2.5 | 4.5 | 2.41 to 2.43 |
| Traffic sent per site, maximum (kB/s) | | 7.5 to 7.7 | 7.2 to 7.3 |
| Memory per site, maximum (PSS, MiB) | 2 | 1.21 | 1.45 |
| Start-up (s) | | 3.8 to 5.4 | 10.9 to 13.7 |

Bold figures miss their target in at least one run. P1 to P4 passed in all six runs; [the privacy audit](../docs/privacy.md) measures P5.
This workload has five times the usual setpoint rate and three times the usual settlement rate, which costs CPU and traffic.

## Other workloads

These also have 4,000 processes. A run has 6 to 75 setpoints, so its p99 is its maximum. Promises that a row omits had no case.

| Workload | Runs | Response p50; maximum (s) | CPU, p50 (%) | Traffic, p50 (kB/s) | Promises kept |
|---|---|---|---|---|---|
| Reversals, no crash or settlement | 3 | 0.20 to 0.21; 0.23 to 0.28 | 0.13 | | Not recorded |
| The same during [audits](../docs/integrity.md) | 3 | 0.21; 0.24 to 0.25 | 0.17 | | Not recorded |
| PJM's RegD signal, one crash a minute | 3 | 0 to 0.16; 0.28 to 1.92 | 0.14 to 0.15 | 2.5 to 2.6 | P1 to P4 |
| Reversals with `--inverters mixed` | 2 | 0.49; 0.52 to 0.64 | | | P1, P3 |
| RegD with `--inverters mixed` | 1 | 0.18; 0.40 | | | P1, P3 |
| `--diffuse`, 10% killed | 2 | 0.13 to 0.14; 1.8 to over 2 | | 5.1 | P1, P2 |

A response time of 0 means that the step was within the tolerance. Audits raise the largest site's memory to 1.76 MiB.

## Recovery

The survivors take over the command once the lost sites' [lease](../docs/protocol.md#leases) has ended, about 3 s after the fault.
Release 0.2.0 did not wait for that. The two ran this scenario alternately, three times each, and kept P1 to P4.

```sh
nexbridge scenario generate scenario --sites 4000 --seed 401 --duration 150 --pattern constant --fault-period 24 \
    --faults kill,partition --settlement-interval 40
sed -i '5,$d' scenario/faults.csv    # keeps the first three faults, so that the fleet can balance
```

| Figure | 0.2.0 | 0.3.0 |
|---|---|---|
| Recovery from 10% killed; from their return (s) | 1.4 to 2.6; 0 | 1.1 to 3.6; 0 to 4.8 |
| Recovery from a partition's start; end (s) | 1.6 to 2.7; 1.5 to 1.8 | 3.8 to 4.6; 2.0 to 2.3 |
| Save time, p50 (s) | 7.4 to 7.8 | 7.8 to 8.0 |
| CPU per site, p50 (% of a core) | 0.16 to 0.17 | 0.19 |
| Memory per site, p50 (PSS, MiB) | 1.43 to 1.46 | 1.64 |
| Traffic sent per site, p50 (kB/s) | 2.6 to 2.7 | 3.1 |

The next table comes from single runs of 0.2.0 on a contended host.

| Fault | Samples | Slowest recovery (s) | Target |
|---|---|---|---|
| 10% killed, under a constant 180 MW | 3 | **2.26** | 1.2 |
| 10% paused | 3 | **2.16** | 1.2 |
| 50/50 partition: start; end | 3; 2 | **2.11; 2.25** | 1.5 |
| One crash a second, under random setpoints | 71 | **5.76** | 2 |
| 10% killed, with `--diffuse` | 8 | 8.18 | |

The target of no over-delivery is missed too: power exceeded the command by up to 6.5% after a kill, and 9.1% at one crash a second.

## Not measured here

These runs do not cover loss bursts, mobile links, steady-state cost, or 10,000 sites on one machine.
`scripts/benchmark results` runs longer cases, loss bursts among them, in about 55 minutes.
