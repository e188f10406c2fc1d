# Spreading a clearing over the time that P3 allows

## Problem

All sites cleared within 4.8 s of a header, and filed within the next 1.3 s. On real machines that burst left 1 to 21% of
idle time and delayed setpoints, while a save in 20 s is as good as one in 8 s.

## Decision

The times depend only on the manifest's settlement interval and on a uniform random draw, so none depends on a private value.

| Interval | Exchange period (s) | Filing, after the header (s) | Deadline (s) |
|---|---|---|---|
| Up to 30 s, as in most tests and the demo | 0.32 | 4.8 to 6.1 | 15 |
| From 60 s | 0.48 | 7.7 to 14 | 20 |

Between them, the times are interpolated. The header and the replicas of the readings, about 0.5 s, are not spread:
a reading that no neighbor holds yet is lost with the site's disk.

The longer wait needed three more changes:

- A site with an earlier unsettled interval skips the clearing, if waiting for its deadline would make that interval late.
- A relay reports a failed path to the sites behind it. So the periodic repeat is only a fallback, and its period grows to 5 s at 100,000 sites.
- A relay caches headers, and coalesces the requests for one.

## Result

40,000 real sites, with each gateway on its own host, and 40 ms and 2% loss between the gateways too. One run each,
and the second includes the changes of [the store](gateway-store.md) and [the bulk links](bulk-links.md).

| | Median save (s) | Slowest (s) | P3 |
|---|---|---|---|
| Release 0.3.0 | 24.6 | 44.3 | Fails |
| `d74ff29` | 16.0 | 19.0 | Passes |

The gateways were 9 to 20% busy. During the clearing, the sites' hosts used 4 points more of their cores for programs, and 5 for the kernel.
The cost is that a small fleet saves after 13 to 16 s instead of 8 s. A disk that is lost before its site has filed turns the site's link
records into records with the pool, and that exposure grows from 6 to 14 s per interval.

The fault campaign's intervals of 10 and 20 s never reach these times, so it gained `--long-intervals`. One of 450 fresh seeds failed, 7720258:
two disks were lost 11.7 s after an interval's end, and `neighbor_counterparties` still took a clearing to be over after 10 s. The checker now follows the filing window.

## Tried: filing times skewed to the start

A decision needs the receipts of all neighbors, so with uniform filing times most decisions fall into the window's last second.
The time `(u + u^(neighbors + 1)) / 2` for a uniform `u` makes receipts and decisions together uniform. A queueing model gives 0.5 s for
40,000 sites and 1.1 s for 100,000. `lab/load` ran on a busy host, whose noise hid that: at 20,000 sites the slowest save took 15.2 to 19.2 s
in seven intervals with the skew, and 15.6 to 19.7 s in five without. At 40,000 the one run with it was worse, 22.3 s against 18.1 s. It is not used.

## Not built

Credits from hop to hop. A site still repeats its request until it is answered: 2.5 requests per receipt at 40,000 sites,
down from 7.1. [Backlog notices](inlets.md#repetitions) have since taken their place.
