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

## Detailed rules

| From the interval's end | Step |
|---|---|
| 0.2 s | The gateways commit the header to their log, sign it and flood it |
| to 8 s | **Mix.** Sites run 13 exchanges of masked push-sum on their positions, 0.48 s apart and each site at a random phase. Nobody waits; a silent link is dropped after 5 exchanges |
| 6 to 8 s | **Sign.** A link's net transfer is its record. Both ends sign a Pedersen commitment to it. A site omits a link whose peer falls silent for 4 s |
| 8 to 14 s | **File.** The rest of the position, the *residual*, is a record with the pool. At a random time, the site stores a *receipt* with all of its commitments, and sends it to the gateways |
| 9 to 15 s | **Acknowledge.** The gateways sign the receipt and its counterparties, up to 64 under one Merkle root. Its records are now saved |
| 20 s | **Deadline.** Records that still lack the neighbor's receipt go to the pool |

These times keep the load low enough not to delay a setpoint. With intervals of up to 30 s, the exchanges are 0.32 s apart, sites file from
5 to 6.5 s, and the deadline is at 15 s. From there to intervals of 60 s, the times grow linearly.

The first receipt with a site's next sequence number wins. A record's counterparty is the neighbor if
both receipts list the same commitment and reach the log before the deadline. Otherwise it is the
pool. Either way the amount stays, so a neighbor that crashes or lies changes nobody's total.

Masks start at a deviation of 1.95 times the energy that a site's rating, or the mean rating if larger, moves in an
interval. A single record is therefore mostly mask, and only a site's sum has a meaning. Gateways see
commitments and no amounts. The last receipt of a period opens the site's sum to the treasurer alone.

A site that is late or catching up files receipts without links, each for up to 32 intervals of one period. Its neighbors
answer its requests for headers from their caches, and pass on only one of several equal requests.

A request takes a shortest path to any gateway. If a link on that path fails, the relay tells the site, which repeats the request within 2 s.
A gateway keeps each receipt until it is in the log, and passes it to the next leader. A site that has heard nothing 2 s after the filing's end asks
again, every 2 s, or every 5 s among 100,000 sites, and by other paths. While a gateway handles new receipts of 100 sites or more a second, it signs a *backlog notice*
each second, which goes back to the sites that await its reply and suspends their repetitions for 3 s.

Above 2,400 members, one site in 32 is an *inlet*: it has a link to one gateway, on its mesh port, that carries only requests and replies. A hash of the
site's id selects it and its gateway, so a growing fleet needs no configuration. An existing fleet gets inlets with its next revision, and every
manifest then lists the gateways' addresses. An inlet needs no address of its own.

The entry sites then relay only where no inlet is within 5 hops, for example if a firewall blocks the inlets.
`GET /v1/settlement` and the metrics count a gateway's connected inlets, and its status warns if most are missing. Headers still enter the mesh only through
the entry sites, so a [rebuild](../docs/gateway-log.md#recovery) waits for no inlet.

| Event | What happens |
|---|---|
| First start | The site files its registers in an opening receipt. It moves no power before that is acknowledged |
| Crash or power loss | It resumes from its ledger, and files any pending receipt again |
| Empty or old disk | Any gateway returns its newest receipt, whose *statement* only the site can decrypt. The site continues from the registers in it and from its [replicas](../docs/settlement.md#replicas), and fetches its history in the background, up to 64 KiB per round trip. A gateway that lacks the receipts asks the others |
| A ledger that does not open, or stalls | The site keeps a reading per interval in memory and at its neighbors, and files them when the ledger works |
| A damaged ledger | The site checks every receipt at its start and once a day. It renames a damaged file to `corrupt-N.sqlite`, continues with a copy of the intact rows, corrects single flipped bits, and fetches the rest |
| Partition | The site keeps a reading per interval, and files them when it is back |
| Changed key | Each statement contains the key of the one before, and the owner holds [that of the newest](../docs/settlement.md#key-shares), so the history stays readable |
| Retirement | The site idles, and marks as final the first receipt that ends after its power and its energy registers have both shown that, once it holds its whole history. Its only counterparty is the pool |

4,000 sites under the reference conditions, in one run of `scenario simulate` per column. [Performance](../docs/performance.md) has the times of real processes.

| Figure | No fault | One crash a second |
|---|---|---|
| Interval saved, median / maximum | 6.9 / 7.3 s | 7.1 / 15.4 s |
| Links with a record | 100% | |
| Record, RMS / maximum | 0.46 / 2.0 MWh | |
| Largest record with the pool | 0.3 kWh | |

The runs had intervals of 20 s, and so the shortest times. Amounts are scaled to 5 minutes, because masks are proportional to the
interval. The neighbors of a site that dies between signing and filing wait for the deadline.

`scenario simulate --random-faults SEEDS --settlement` fails in 2 of the seeds 1001 to 1400, by late saves: a site restarts while its battery is silent, or only half of the sites return from a blackout.
No run has changed or lost a saved record. [The journal](unobserved-rollovers.md#campaigns-on-fresh-seeds) has each failure.
