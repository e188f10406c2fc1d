# Traffic that carries nothing

## Problem

The median site sent 3.2 kB/s in the benchmark, against a target of 2.5.
`cargo run --release -p nexbridge-simulator --example traffic_by_frame -- SCENARIO` gives the mean per site. The scenario
is the benchmark's with 1,000 simulated sites, one run per column.

| Frames | Datagrams/s before | Bytes/s before | Bytes/s after |
|---|---|---|---|
| Gather states with an announcement | 7.07 | 1,423 | 628 |
| Gather states without one | 3.58 | 82 | 177 |
| Sums | 1.64 | 209 | 214 |
| The mean | 0 | 112 | 112 |
| Setpoints and their acknowledgements | 3.31 | 377 | 255 |
| Settlement | 1.33 | 101 | 101 |
| Census | 1.01 | 28 | 28 |
| Stream acknowledgements | 1.28 | 9 | 9 |
| None: requests and their replies | 1.02 | 0 | 0 |
| Headers and tags, 59 bytes per datagram | | 1,195 | 1,210 |
| Total | 20.25 | 3,536 | 2,733 |

The median is now 2.51 kB/s there, and 2.33 with 4,000 simulated sites under RegD with 300 s intervals. Datagrams rose to 20.5 a second.

## Options

| Option | Gain by itself (bytes/s) |
|---|---|
| **Send the announcement only to peers that were recently children** | 700 |
| **Omit the fleet id and 30 bytes of the operator key from a setpoint** | 120 |
| Omit unchanged totals from announcements | About 160 by calculation, and a third of that after the first row. Not built |
| Truncate the counter and the sender id | About 100 by calculation, but a long one-way outage would lose the counter. Not built |

Each site received five copies of each announcement. A pruned offer's ordinary retransmission repairs a broken route, so no message
is new. That would cost a reply timeout per hop after a partition, so a node floods an epoch that reaches it late. The slowest
of five recoveries at 1,000 simulated sites was 1.84 s before and after for a 10% kill, and 2.35 and 2.31 s for a partition.

Flooding every interrupted lease was rejected, because the length would show a wiretap that a battery withholds power.
The 8 epochs for which a link stays eager were the first value tried.

## What remains

No wake-up was removed. Eight datagrams a second are the offers, which carry the masks and detect failures. Three gateways each take
their own census, whose segments are acknowledged separately. Most requests without a frame come in fleet-wide bursts. I take the cause to
be a census that overlaps an epoch, so that the link's one timer expires with nothing overdue; that is not confirmed.
