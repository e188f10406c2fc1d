# Independent check of the promises

This is a model's check. The model wrote none of the product, read the user documentation and not the
project's checkers, and wrote its own workloads, clients and checks in `tests/independent`. The one
exception is `check/throughput.rs`, which it reviewed after its own checks were finished. No person has
reviewed any of it. [docs/promises.md](../docs/promises.md) lists the promises and the current results.

## Method

Ground truth is the battery models' traces, Modbus reads of their meters, HTTP reads of every gateway,
and `ledger export`. Signatures and hash chains are verified in Python. On the operator's path, up to 16
ledgers per machine are also read throughout the run, so that a record seen as saved before a wipe must
be there afterward. The meshes are random with degrees up to 8; a few sites have fewer than 4 neighbors. `test_checks.py` plants at least one defect for each of the 20 checks.

## Runs

The 32-core machine ran other jobs, so its times are no benchmark. "Error" is the network emulator's p99
timing error, and "load" the one-minute load average at the start. Recovery is the longest in the run.

| Path | Seed, sites, length | Commit | Conditions | Recovery | Broken checks |
|---|---|---|---|---|---|
| `scenario run` | 9002, 150, 240 s | `4d1d24d` | Error 348 ms | 6.0 s | None |
| `scenario run` | 9003, 150, 240 s | `4d1d24d` | Error 586 ms | 4.9 s | Finding 4 |
| `scenario run`, no faults | 9001, 100, 1,020 s | `4d1d24d` | Error 30 ms | | None |
| `scenario run` | 9401, 4,000, 150 s | `4d1d24d` | Load 158, error 4.9 ms | 8.5 s | None |
| Operator's path | 9101 and 9102, 120, 180 s | `4d1d24d` | Load 1,225 | 5.0 s | None |
| Operator's path | 9402, 4,000, 120 s | `d8bc786` | Load 353 | 2.7 s | None |
| Operator's path, 10 machines | 9701, 1,000, 390 s | `2d2f4f2` | Median CPU 74% | 5.7 s | Finding 6, and a defect of the injector |
| Operator's path, 10 machines, narrow start | 9702, 1,000, 330 s | `2d2f4f2` | | 4.6 s | None |
| `scenario run` | 9403, 4,000, 150 s | `243aedf` | Load 21, error 1.5 ms | 3.8 s | None |
| Operator's path | 9404, 4,000, 120 s | `243aedf` | Load 285, from the preceding run | 3.8 s | None |

The 10 machines had 2 cores each, an MTU of 1,500, 40 ms round trips, 10 ms of jitter and 2% loss. Three of
them ran a gateway with TLS. An eleventh ran the operator and all batteries and was never cut off, so
the batteries outlived a site's power loss and the operator reached both sides of a partition. Power loss
discarded unsynchronized writes. The first run had three partitions, a paused machine, and five power
losses, besides kills, pauses, wipes and rollbacks. The second had a partition of 70 s and five power
losses, each within 4 s after an interval's end. All machines lost power at once in three of those ten.

| `scenario simulate` | Commit | Seeds with a broken check |
|---|---|---|
| Seeds 20000 to 20199, 40 or 60 sites | `4d1d24d` | Findings 1 to 3, and false alarms that are described below |
| Seeds 21000 to 21199, 80 sites | `2d2f4f2` | 5 with finding 3, 1 with finding 5, 1 false alarm |
| Seeds 30000 to 30023, 100 sites, narrow start, 1,020 s, half with a partition | `d8bc786` | None |
| Seeds 22000 to 22149, 60 sites | `cb9e0e4` | 2 with finding 2, 2 with finding 5 |
| Seed 31000, 1,000 sites, narrow start, 1,020 s; 31001 to 31004, 100 sites with levels redrawn from 35 to 65%, 3,600 s | `cb9e0e4` | None |
| Seeds 23000 to 23199, 60 sites | `243aedf` | 23138 with finding 2, 23179 with finding 3, and 23026 |

In 23026 a site's power jumped between two samples just before a boundary, so `metered_energy` allowed
31 Wh for a difference of 66 Wh. The next boundary agreed within 2 Wh. That check was left as it is.

The checks also ran on the traces of the 8,000-site and 40,000-site runs in [scale](../docs/scale.md), which
have a battery sample every 10 s and no final interval without faults. Power, limits, balance, records and
metered energy passed. `status` failed: it named 2 unreachable sites in one row and 14 in two rows without a
listed fault, and it disagreed during the partition whose time is unknown.

## Findings

| | Finding | Reproduction | State |
|---|---|---|---|
| 1 | P4: with a link's two holders down, wiping both ends lost records that had been saved 36 and 66 s earlier. The link then signed those intervals again with 0 Wh | Seed 20055, 60 sites, with only `20,kill,166 28,100` and `100,wipe,0 165,2` | Fixed by `0bab0ba`; passes on `243aedf` |
| 2 | P1: the taper before empty or full holds back more than 1.8 points. A saturated fleet was over 1% short for up to 17 s | Seed 22047, 60 sites | Known miss |
| 3 | P3: after both ends restart near a boundary, a save is up to 10.5 s past the 30 s | Seeds 21075, 21136 and 21145, 80 sites | Partly fixed: 20059, 21036 and 21139 are in time on `243aedf`. On it, 21198 is 0.1 s late |
| 4 | P1: on an overloaded machine four sites stopped without an injected fault, and the fleet was 1.3 MW off for 5.9 s | Not reproducible at will | Known miss |
| 5 | P3: after two neighbors are wiped together, a site states zero for past intervals and books their energy later | Seed 22034, 60 sites; 21147, 80 sites | Fixed by `bc999b9`; both seeds and 22076 pass on `243aedf` |
| 6 | P4: within 0.35 s of a start from an old disk, the statement claimed to be complete without 6 or 7 saved records | 2 of 39,660 complete statements on 10 machines | Open |
| 7 | The project's `no_circulation` failed two runs without circulation | Seeds 30000 and 30022 | Rule replaced |
| 8 | `fleet up` prints `http://` for a gateway with TLS | | Open |
| 9 | P3: after a fleet-wide outage, one site that stays down keeps 308 of 2,688 due copies unsaved. The settlement documentation states this limit since the fix of finding 1; the check confirms it | Seed 20055, 60 sites, with only a kill of all sites from 40 to 105 s, and of site 165 from 40 s on | Open on `243aedf` |

Two observations break no promise. When the first setpoint of a fleet was zero, the start of balancing moved
the power by 30 tolerances 3 s later, so that setpoint's response time was 3.8 s. And when both disks of a link
are lost within one interval of a save, the link can sign that interval again with 0 Wh: the project's
`saved_records_never_change` fails in 15 of the 200 seeds on `243aedf`, all of which `permanence` excuses.
Its `fair_share` fails in 4 of them, whose final totals pass here.

## Corrections to the independent checks

Each followed a failure, so each is listed.

| Change | Reason |
|---|---|
| `permanence` excuses a record if both disks are lost within one interval of its save | P4 says so. Finding 1 still failed |
| `metered_energy` allows 1.5 s of the rating, not of the sampled power, if a setpoint is within 1.5 s of the boundary | The samples cannot show that power (seed 20166) |
| `metered_energy` skips a boundary for a site that has not been connected since its restart | It may have no fleet time. Four sites on 10 machines booked up to 522 Wh one interval early, and were right at the next boundary |
| `fair_share` gives sites that stay 5 s per membership change, scaled by the capacity that changes | The promise states no precision, and the documentation allows 5 s. Seed 20170 was off by about 1 s of power |
| `save_time` infers a save from the next one on that chain | A kill hid the event from the simulator's trace (seed 21198) |
| The injector keeps a process dead if it is killed during a pause | The supervisor had restarted such sites, which `idle_islands` then reported on 10 machines |

## Not checked

- The estimators of P5, and the contents of datagrams.
- Consensus mass, and drift over 86,400 rounds, which only the simulator can see.
- Several machines on any commit after `2d2f4f2`, so not with the fixes of findings 1 and 5.
- Balance at 4,000 sites, and on real processes from a wide start. The independent central dispatcher is
  a water-filling simulation, so its deadline can be later than the promised one.
- The fair share of single intervals. Only each site's final total is checked.
- The exposure to a site that never returns.
- Battery and meter faults, clock skew, one-way partitions, full disks, manifest changes under faults,
  IEC 104 and the dashboard.
- Wipes of arbitrary groups. The workload wipes sites that are three hops apart, plus one adjacent pair.
- Save times on the operator's path, except for the watched ledgers. The others only have to be saved by
  the end.
