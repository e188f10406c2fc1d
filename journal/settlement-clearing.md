# Clearing with one epoch

## Problem

Each interval must turn balances into flows on links, privately, within 10 s, on meshes of diameter 80,
with bursts of loss and a crash every second. Gateways, which start the dispatch epochs, cannot be
counterparties.

## One epoch instead of two

The first design had one epoch to sum credits and debits and a second to move the cleared amounts. It
was not built. An epoch is linear, so the net transfers of the first already determine the flows: once
the totals are known, each link takes the same linear combination of its lanes. That halves the
messages and the time during which a crash aborts the attempt.

The cost is that each link rounds its own flow, which would leave about half a watt-hour carried per
site: more than 0.1% of the energy in a short run at low power. The rounding is therefore booked into
the correction, which is a level and does not accumulate it. Fault-free runs carry exactly 0 Wh.

The ends of a link do not compare results. They compare their flows, and record zero if those differ.
Safety never depends on the epoch.

## Who starts it

Any site may, and the greatest attempt id displaces the others. The previous initiator goes first,
then the sites without a site as their dispatch parent (every site-only component has one), then
everyone. A site that a failed link blocks starts a new attempt itself. That is safe at once, because
the old attempt cannot finish without its mass.

## When to give up on a link

`scenario simulate`, 1,000 sites, three 30 s intervals, one seed. Seconds from the interval's end until
saved, as p50 / maximum:

| Committed link is given up after | 2% loss in 1 s bursts | One crash a second |
|---|---|---|
| 1.2 s down (commit e84ef22) | 15.1 / 22.0 | 4.6 / 13.8 |
| **2.7 s down**, with retransmission backoff (commit 14933fb) | 6.8 / 10.6 | 5.2 / 14.9 |

The guess that 1.2 s outlasts a 1 s burst was wrong: with thousands of links, some link is always down
for longer, and each restarted the whole fleet's attempt. The two changes were not measured apart.

An unlimited number of attempts also let a neighbor average the masks away, so they are limited per
neighbor and interval.

## Spreading the signatures

An interval costs a site about 13 ms of CPU, so 4,000 sites on one machine need about 50 core-seconds.
Slower pacing was tried to flatten that:

| Commit spacing, acknowledgement delay, retransmission | 1,000 simulated sites, p50 / maximum | 100 processes, p50 / maximum | Sent per site at 10 s intervals |
|---|---|---|---|
| **300, 350, 700 ms** | 3.6 / 5.9 s | 3.1 / 4.9 s | 4.75 kB/s |
| 500, 550, 900 ms | 4.4 / 7.8 s | 3.9 / 6.8 s | 4.74 kB/s |

It saved no traffic or CPU and used up the margin to 10 s, so it was reverted. Its effect on response
time at 4,000 processes was not measured, because the machine was never idle.

The slower pacing also moved a test's crash between two records of one interval, which showed that the
test's tolerance for a retired site was arbitrary. The masks of the saved records then fall to the fleet.
The test now computes that amount and holds each share to 900 Wh instead of 10,000.

## Signing after a late clearing

With bursts of loss, a clearing ends late, and the links then still took one step per dispatch epoch.
`scenario simulate`, 4,000 sites, three 30 s intervals, p99 / maximum save time in seconds:

| A link sends at once from | `--loss-burst 1`, three seeds | `--crash-period 1` | No fault |
|---|---|---|---|
| 18 s after the interval's end | 10.1 / 12.3, 11.4 / 13.7, 11.1 / 13.9 | 7.0 / 12.8 | 6.0 / 7.5 |
| **7 s** | 9.0 / 10.7, 9.7 / 12.0, 9.3 / 10.8 | 7.1 / 12.8 | 6.1 / 7.5 |

The maximum still misses the target of 10 s. The extra datagrams' effect on the response time of real
processes was not measured.

## Late saves after mass faults

On 4,000 processes, the slowest save rose to 23.1 s in the benchmark's `recovery` and to 32.8 s in `bursts`. Simulated
with seed 1, `bursts` itself took only 13.4 s. With 30 s intervals and four of them, both appeared: 27.0 and 34.4 s.

The first guess for `bursts` was that long bursts restart the fleet's attempt again and again. A log of every attempt
showed no restart at all. The causes were these:

| Scenario | Cause | Change |
|---|---|---|
| `recovery` | 32 record copies around one site were saved after the 24 s timeout. A site that waits for a child's mass or for the totals had no timer, and a peer that enters another attempt sends nothing on a link that has meanwhile lost its write quorum. That was found by reading, and a unit test reproduces it | After 2 s, the waiting site repeats its message with a request for a reply, and gets a cancellation |
| `bursts` | The 400 sites that returned 2.5 s after the interval's end missed the clearing, and waited for the fallback at 8 s. They then waited through bursts for each neighbor's cancellation, until up to 11.7 s. The next kill came at 12.4 s and held the last links for 20 s | A site starts once it holds its dispatch parent's statement, and omits neighbors whose statements it holds. A link that recovers also ends its backoff |

| `scenario simulate`, 4,000 sites: p50 / p99 / maximum in seconds | Before | After |
|---|---|---|
| `recovery`, 132 s with 30 s intervals, seed 1 | 5.5 / 9.8 / 27.0 | 5.6 / 9.8 / 11.2 |
| `bursts`, 125 s with 30 s intervals, seed 2 | 7.8 / 10.8 / 34.4 | 7.8 / 9.9 / 12.6 |
| `bursts` as in the benchmark, seed 1; the later build has other changes to dispatch too | 7.6 / 10.6 / 13.4 | 8.0 / 9.6 / 11.9 |

Each is one run, and the changes were not measured apart. The median traffic of the first two rows went from 4.79 to 4.81 and
from 4.67 to 4.61 kB/s. Cancelling at once when a site leaves an attempt was not built: the peer is usually invited to the
new attempt over another link milliseconds later, and would restart the fleet's attempt first.

The maximum still misses 10 s. In `recovery` the faults end 7 to 8 s after the interval, and a link then needs a
handshake and four commits. In `bursts` the clearing ends after about 5 s, because its critical path meets several bursts. A link that
is unsaved when the next fault cuts it still waits for that fault's end.

The 202 pending copies probably came from the runner. It took a site with a statement and no pending record for settled, which
also holds before the amounts are agreed. It now waits for a record on every working link.

## Long meshes

A mesh of diameter 640 never cleared within 24 s.

| Option | Outcome |
|---|---|
| Record zeros at 24 s, and book the late flows in a later statement | Saves in time, but always carries an interval's positions, and all sites must pick the same statement. Not built |
| Continue any attempt that is still alive | Loses the timeout that rescues the 30 s on an ordinary mesh under faults. Not built |
| Continue only a first attempt | After a restart, sites would learn of the end only by probes, one level at a time. Not built |
| **Scale the timeout with a diameter in the manifest** | Chosen. Nothing changes up to 120 hops |

The diameter comes from two breadth-first searches, because every manifest is validated against it. On the ring of 2,560 sites
with 30 s intervals, the first four intervals carry 0 Wh and are saved within 53, 55, 59 and 62 s. The time grows because
each clearing starts when the previous one ends.

## Restarts under bursts on a slow host

On a slow host, `bursts` took up to 37 s and ended with 535 pending copies. With link delays alone, 4,000 simulated sites take
11.3 s. Three things lengthen that:

| Cause | Evidence | Change |
|---|---|---|
| The case kills 10% of the sites for 20 s, 12.8 s after an interval's end. A link that is unsaved then waits for their return | With round trips of 300 ms and as much jitter, 1,000 simulated sites saved 40 copies after 33 to 37 s, and the others within 16 s | None. Those links save within about 4 s of reconnecting |
| A committed link that is down for 2.7 s restarts the fleet's attempt | A log of the attempts showed one restart with 1 s bursts, and up to four in one interval with 2 s bursts | The wait grows by twice the longest burst of the last minute |
| The processes lack CPU time | 480 real sites on two cores that other jobs also used took 13.5 to 32 s for one interval, and ended with 127 pending copies. Not profiled | None |

`scenario simulate`, 30 s intervals, p50 / p99 in seconds per interval. Without `--crash-period`, 10% of 1,000 sites return 2.6 s after each interval's end:

| Scenario | Fixed wait | Longer after a burst |
|---|---|---|
| Bursts of 1 s, seed 1 | 6.8 / 8.4, 9.7 / 11.5 | 6.8 / 8.4, 7.4 / 9.0 |
| Bursts of 2 s, seed 0 | 23.5 / 39.4, 11.6 / 13.8 | 8.6 / 11.0, 8.0 / 10.5 |
| Bursts of 2 s, seed 1 | 26.1 / 38.4 with only zero records, 7.9 / 10.6 | 8.2 / 10.6, 7.6 / 10.0 |
| 500 sites, bursts of 1 s and `--crash-period 1`, seeds 0 and 1, each over three intervals | 10.4 / 18.9 and 6.6 / 21.4 | 9.9 / 18.5 and 7.6 / 16.9 |
| 4,000 sites, bursts of 1 s, no other fault, over five intervals of 15 s | 7.3 / 8.6 | The same |

A longer fixed wait was not built, because it would also delay the restart after every crash without bursts.

Repeating a link's state as soon as the link recovers changed the p99 of four intervals from 8.8, 8.8, 9.3 and 8.8 s to 8.4, 11.5, 9.3
and 8.3 s; the second had the restart above. Also removing the clearing's backoff gave 8.3, 8.7, 9.0 and 8.4 s, which does not justify the load
on a slow mesh, so the backoff stays.
