# The baseline

The tag `baseline` is commit `c8e0f9e`. Later versions are measured against it.

The plan was to build the diffuse finish first and to measure gathering against it. The baseline
already gathers, with diffuse as a switch, so it does not show that gain.
[gather-or-diffuse.md](gather-or-diffuse.md) does.

All runs have 4,000 real processes under the reference conditions, on an idle 32-core virtual machine.

## Figures

The baseline's figures are from one run each without settlement. The later ones are from
[docs/performance.md](../docs/performance.md) at `12c1bf8` to `6bf76cb`. **The workloads differ**: the
later runs are longer, include settlements, and start the first three faults during a reversal.

| Figure | Baseline | Later |
|---|---|---|
| Reversals every 2.03 s: p50, p99 | 0.36, 0.38 s (n = 35) | 0.36, 0.39 s (n = 321) |
| Recovery from 10% killed: start, end | 2.02, 2.03 s | at most 2.28, 0 s |
| 10% paused | 1.75, 1.63 s | at most 2.14, 2.25 s |
| 50/50 partition | 2.09, 1.78 s | at most 3.16, 1.29 s |
| Two thirds cut off, maximum | 2.23, 2.05 s | 2.95, 2.07 s |
| Two regions, maximum | 2.05, 2.95 s | 2.17, 0 s |
| One crash a second, maximum | 4.23, 3.91 s (n = 48, 43; one response unfinished) | 4.19, 3.96 s (n = 118, 113; two unfinished) |
| Kills under 1 s loss bursts, maximum | 4.23, 7.08 s | 4.51, 3.69 s, and P1 failed on status |
| Balance (central dispatcher: 38.5 s) | 50.0 s | 50.0 s; 47.0 s at `fd69299` without settlement |
| CPU per site, p50 | 0.112 to 0.144% | 0.131 to 0.202% |
| Memory per site (PSS) | 1.14 MiB | 1.16 MiB |
| Traffic per site, p50 | 3.3 to 3.8 kB/s | 3.7 to 4.4 kB/s |
| Start-up | 4.6 to 5.8 s | 4.0 to 5.8 s |

## Other commands on the baseline

One run each, with settlement every 30 s.

| Setpoints | Promises | Result |
|---|---|---|
| RegD at ±180 MW, 150 s from second 68,520, the day's most active such stretch on a one-minute grid | P1, P2, P3 pass | Response p50 0.22 s, p99 0.34 s (n = 73); precision score 0.991; balance in 48.0 s |
| 0, 3, -3, 9, -9 and 0 GW, 12 s each | P1, P3 pass; the run ended before P2's deadline | Response at most 0.36 s (n = 5). At ±9 GW status reported 5.643 GW delivered and a shortfall of 3.357 GW |

## The same workload, alternately

Three runs each of 55 s, with reversals every 2.03 s and settlement every 20 s.

| Figure | `c8e0f9e` | `3a673a4` |
|---|---|---|
| Response time, p99 (s) | 0.42, 0.45, 0.40 | 0.40, 0.41, 0.39 |
| Save time, p50 (s) | 7.2, 7.6, 6.8 | 5.3, 5.6, 5.9 |
| Save time, maximum (s) | 11.5, 12.2, 10.6 | 7.0, 8.0, 8.2 |
| CPU per site (%) | 0.215, 0.230, 0.212 | 0.179, 0.178, 0.182 |
| Traffic per site (kB/s) | 4.64 | 4.93 |

Settlement became cheaper ([settlement-cost.md](settlement-cost.md)), for 6% more traffic. The
response times' ranges overlap. Without settlement nothing changed: `fd69299` gives p50 0.36 s, p99
0.38 s (n = 25) and 0.117% of a core. No commit after `3a673a4` was timed alternately with the baseline.
