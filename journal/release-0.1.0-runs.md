# Runs of release 0.1.0

These results stood in the manual of release 0.1.0. They describe its epochs and its settlement, which have been
replaced, and its campaign, whose seeds now draw other fleets. They remain as the baseline for the same runs.

## Random fault campaigns

`nexbridge scenario simulate --random-faults 0-9999` takes about 0.3 CPU seconds per seed. At commit
`a477e04`, **9,992 of those 10,000 seeds pass**, and 99,908 of the first 100,000. These contain 1.8 million faults, and
none breaks an invariant: all 18.6 million audited epoch results are exact. The test suite requires seeds 0 to 39 to pass.

| Broken rule | Seeds below 100,000 | Cause |
|---|---|---|
| `balance_time` | 86, of which 2399, 3109, 3418, 4828, 5817, 6510, 8397 and 8902 are below 10,000 | Commands above 60% of the rating leave too little power for sites that cannot know who needs it. See the [limits of dispatch](../docs/dispatch.md#limits) |
| `power_tolerance` | 83264, 92192 | Loss bursts keep splitting a sparse mesh whose command exceeds its power |
| | 41417 | Not diagnosed |
| `metered_energy` | 85493, 91579 | Every machine reboots while most clocks jump by 3 s, and the fleet takes the wrong time |
| `fair_share` | 72595 | An isolated site and every gateway lose their disks together, and 1 kWh of its share |

Failures in that range guided the fixes, so new seeds fail other rules than `balance_time` more often. Of seeds 400,000 to
449,999, which guided none, 34 fail: 27 `balance_time`, three each `power_tolerance` and `metered_energy`, and one `fair_share`.
Those are not diagnosed. In the worst, 438746, a site is 17 kWh short after a reboot with every clock a day off.

Any change to the protocol redraws the losses and delays, so the marginal seeds differ between commits.

## Simulated runs

On a 32-core AMD EPYC that other jobs also used, with one run each and the reference conditions.

### A day of RegD

```sh
nexbridge scenario generate day --sites 4000 --duration 86400 --signal regd.csv --crash-period 20
nexbridge scenario simulate day --trace-interval 10 --output out
```

`regd.csv` is a day of PJM's RegD signal at 2 s spacing. At commit `14c0968` the run kept P1 to P4,
and all 110,758 audited results were exact, so consensus mass did not drift. The crashes leave no period
long enough for `no_circulation`.

| Figure | Result |
|---|---|
| Crashes | 4,319 |
| Response time of 37,819 setpoints | p50 0.14 s, p99 0.24 s, maximum 0.33 s |
| Precision score | 0.998 |
| Final charge spread | 0.76 points |
| Record copies | 6,917,184 saved, none pending, 0 Wh carried |
| Save time | p50 5.0 s, p99 7.5 s, maximum 11.4 s |
| Run time, 8.6 billion datagrams | 38 minutes on 27 threads, against an aim of 30 on 32 |

The ledgers stay in memory, for an estimated 12 GB.

### Fleet size

```sh
nexbridge scenario generate large --sites 40000 --duration 22 --settlement-interval 20 --spacing 5 --crash-period 2
awk -F, 'NR == 1 || $1 < 16.9' large/faults.csv >faults.csv && mv faults.csv large/  # all sites return
nexbridge scenario simulate large --output out
```

The crash period is 80,000 s divided by the site count. P1, P3 and P4 held at every size, with exact
sums in every lane. The runs are too short for P2. They precede [optimizations](simulator-parallelism.md)
that cut the simulator's CPU time by a quarter at 4,000 sites.

| Sites | Crashes | Slowest of 5 responses | Slowest save | Sent per site: p50 / p99 / max | Simulator's CPU per datagram | Simulator's memory per site |
|---|---|---|---|---|---|---|
| 4,000 | 0 | 0.35 s | 7.8 s | 3.8 / 5.5 / 6.4 kB/s | 12.1 µs | 90 KiB |
| 40,000 | 3 | 0.38 s | 10.2 s | 3.7 / 5.3 / 6.4 kB/s | 12.7 µs | 89 KiB |
| 400,000 | 25 | 0.41 s | 9.8 s | 4.3 / 6.2 / 11.6 kB/s | 13.7 µs | 89 KiB |

CPU time includes the start-up. Only the traffic of the gateways' entry sites grows with the fleet:
after a change of membership, the census carries every reachable site's id through them.

### Long meshes

Dispatch also uses the gateways' links, and settlement does not, so a mesh has two diameters. The
second mesh is given with `--links`: 2,560 sites in a ring, each linked to the next two.

| Mesh | Diameter with / without gateways | Slowest response | Balanced after (central dispatcher) | Settlement |
|---|---|---|---|---|
| `--mesh ring --sites 640 --duration 400` | 14 / 80 | 0.36 s | 38 s (37.5 s) | Saved within 10.8 s |
| Ring of 2,560, `--duration 420 --settlement-interval 120` | 82 / 640 | 1.05 s | 47 s (38.5 s) | Nothing is carried, but saving takes up to 51 s, so P3 fails |

## Runs of the independent checks

The workloads have batteries of 0.5 to 4 MWh with different charge and discharge limits, setpoints at
intervals of 0.2 to 28 s from zero to 20 times the fleet's rating, and a settlement every 30 s. Faults
overlap, and most begin within 6 s of an interval's end. [The journal](independent-check.md)
has every run and finding.

| Path | Sites | Faults | Broken checks |
|---|---|---|---|
| `fleet up`, `setpoint`, HTTP and signals on 40 machines, with TLS, delay and loss, three runs of 450 s | 4,000 | Kill, pause, wipe, rollback, two partitions (one of them one-way), a full disk, two wrong clocks, and five power losses, three of all machines just after an interval's end | None |
| The same from a nearly balanced start, 180 s | 4,000 | None | None |
| `scenario simulate`, 1,650 seeds of 240 s | 60 | Kill, pause, wipe, rollback, partition, loss, wipes of large groups, fleet-wide outages, meter faults, clock skew, one-way loss | `save_time` in 2 seeds, `metered_energy` in 1 |
| `scenario simulate`, 30 seeds of 1,020 s, from a nearly balanced start | 100 | None | None |

| Broken check | What happened |
|---|---|
| `save_time` | After both ends of a link were wiped, a save was up to 8.3 s late |
| `metered_energy` | After a meter reset, 20 Wh were booked one interval late. The later totals were right |

The runs with faults are split equally among commits `14c0968`, `a477e04` and `e4d77be`. The longest recovery on real
machines took 7.0 s, and spanned two losses of the gateway majority. Seed numbers below are the campaign's.

## Other documented behavior

Checked once with 30 real sites at `d8bc786`, against the battery models' power:

| Statement | Observed |
|---|---|
| A drain, a resume, SIGTERM and `fleet retire` hand over a site's power | Within tolerance throughout |
| The other sites take over what an owner's power limit withholds | Within tolerance after 2.8 s |
| The fleet returns to zero at most 10 s after the `setpoint` client stops | 8.9 s |
| Without a gateway majority nothing is delivered, and `setpoint` and `status` say so and exit with 1 | Zero after 1.1 s; both did |
| `--gateways g2` delivers after a wait of 30 s | 30.2 s, and no disturbance when the other gateways returned |

## The network emulator

Measured once each with `demo` on a 32-core virtual machine that other jobs also used:

| Sites | Datagrams per second | Timing error, median / p99 | Overflows |
|---|---|---|---|
| 50 | 1,700 | 0.28 ms / 0.85 ms | 0 |
| 4,000 | 132,000 | 0.25 ms / 2.0 ms | 0 |

`cargo run --release -p nexbridge-runner --example emulator_load` measures the relay alone.

## Command timings

The figures are wall times of a release build on a 32-core AMD EPYC virtual machine, which other jobs
kept 80 to 100% busy. A range covers 3 runs, and a single value is 1 run. They include the start of the
process, about 5 ms.

At 4,000 and 40,000 sites, the three gateways reach no site. That gives the longest outage list, but no
mesh traffic competes with the requests.

### Commands

| Command | 20 sites | 4,000 sites | 40,000 sites |
|---|---|---|---|
| `scenario generate` | 6 to 10 ms | 12 to 17 ms | 83 to 96 ms |
| `scenario simulate`, 70 s on 8 threads | 0.4 s | 27 s (87 s of CPU) | 228 s (831 s of CPU) |
| `scenario check` of that run | 17 to 33 ms | 0.19 to 0.23 s | 3.3 to 4.3 s |
| `fleet init --sites` | 44 to 60 ms | 0.5 to 0.8 s | 5.1 to 5.7 s |
| `fleet init --hosts`, 10 hosts | 98 ms | 0.4 s | 4.5 s |
| `fleet init --enrollments` | 61 ms | 0.4 s | 4.9 s |
| `fleet check` | 12 to 20 ms | 13 to 16 ms | 0.36 to 0.43 s |
| `fleet export` | 21 to 34 ms | 10 to 13 ms | 67 to 74 ms |
| `fleet add`, until the gateways have stored it | 18 to 22 ms | 30 to 49 ms | 0.29 to 0.44 s |
| `fleet retire` of a site on another host | 16 to 22 ms | 31 to 36 ms | 0.29 to 0.37 s |
| `fleet publish` with nothing missing | 8 to 9 ms | 11 to 18 ms | 83 to 111 ms |
| `setpoint --once` | 14 to 19 ms | 8 to 9 ms | 11 to 16 ms |
| `status` | 8 to 20 ms | 8 to 9 ms | 10 to 32 ms |
| `status --unreachable` | 10 to 12 ms | 15 to 23 ms | 0.10 to 0.18 s |
| `status --events` | 7 to 9 ms | 10 to 13 ms | 12 to 17 ms |
| `site init` | 8 to 9 ms | 6 to 8 ms | 4 to 6 ms |
| `site status` | 5 to 9 ms | 5 to 8 ms | 3 to 6 ms |
| `site limits` | 10 to 16 ms | 6 to 9 ms | 6 to 9 ms |
| `ledger keys` | 6 to 12 ms | 9 to 12 ms | 71 to 74 ms |
| `ledger close`, one generated statement per site | 8 to 21 ms | 0.10 s | 0.6 to 0.8 s (2.8 to 3.3 s of CPU) |

`fleet init` spends about 45% of its CPU time in the kernel, creating up to two files per site. With two
full event logs of 16 MB, `status --events` takes 0.13 to 0.15 s.

These commands need every site to run. With 4,000 real sites the busy machine was overloaded, so that
column shows the worst case rather than the commands' own cost. They were not run at 40,000 sites.

| Command | 20 sites | 4,000 sites, overloaded |
|---|---|---|
| `fleet up` | 1.7 s | 33 s; 9.2 s under a lighter load |
| `fleet down` | 46 ms | 1.7 s |
| `site drain` at 45 kW per site | 25 s | 11 s |
| `site resume` | 17 ms | 3.1 s |
| `site backup` | 12 to 17 ms | 12 ms to 8.7 s |
| `site restore` | 11 to 14 ms | 33 to 40 ms |
| `ledger statement`, `export`, `sign` | 4 to 6 ms | 7 to 12 ms |
| `ledger verify`, one interval of all ledgers | 12 to 13 ms | 1.2 to 1.5 s (3.0 to 3.3 s of CPU) |

The ledgers held a few intervals. `ledger verify` checks two signatures per link and interval, so a
month of 4,000 ledgers would take hours of CPU time: verify single sites or days.

`demo` with 250 sites on 2 cores is up after
2.6 to 3.1 s, and issues its first setpoint after 8.6 s.

### Endpoints

Each figure is the median of 21 requests by `curl` over loopback, each on a new connection.

| Request | 20 sites | 4,000 sites | 40,000 sites |
|---|---|---|---|
| `GET /v1/status` | 0.6 ms | 0.6 ms | 0.4 ms |
| `GET /v1/outages` | 0.7 ms | 1.6 ms, 0.4 MB | 9.3 ms, 4.1 MB |
| `GET /v1/outages?limit=200` | 0.9 ms | 0.7 ms | 0.7 ms |
| `GET /v1/events/history` | 0.7 ms | 0.9 ms | 2.2 ms |
| `GET /v1/power/history` | 0.6 ms | 0.5 ms | 0.5 ms |
| `GET /metrics` | 0.8 ms | 0.7 ms | 0.8 ms |
| `GET /openapi.json` | 1.0 ms | 0.9 ms | 0.8 ms |
| `GET /` | 0.6 ms | 0.5 ms | 0.5 ms |
| `POST /v1/setpoints`, mean of 9 or 10 inside the gateway | 1.3 ms | 0.6 ms | 0.5 ms |

`fleet add` includes `POST /v1/manifest-updates`. At 4,000 sites, `GET /v1/events` sends its first byte
after 0.5 ms.
