# A census by echo, with a digest in the steady state

The totals of an epoch say how many sites are reachable, but the control room needs their ids, since
when, and whether the cause is maintenance. The promised traffic leaves a site a few hundred bytes per
second for this.

Only the chosen option was built. The costs of the others are arithmetic.

| Option | Cost | Why not |
|---|---|---|
| A bitmap of all sites in every epoch | 500 bytes per message at 4,000 sites, 5,000 at 40,000 | It exceeds a datagram, and the traffic target |
| Neighbors report a silent link | Nothing in the steady state | Nobody reports the interior of an island, or a site whose neighbors have died too |
| Every site sends heartbeats to the gateways | Linear in the fleet's size at the entry sites | It needs routing, and loads a few owners' links |
| An invertible Bloom filter of the reachable ids | Linear in the number of outages that it can decode | It fails in a partition, when the list matters most |
| **Echo: flood a query, and merge the replies along its spanning tree** | One message per link and direction, plus pages of ids only after a change | |

Every 30 s a census returns a constant-size summary with a digest of the sites' states. A listing
follows when the digest or an epoch's totals change. It waits until the totals have been unchanged for
2 s, so that it does not compete with a recovery. A listing with fewer sites than every epoch since its
start is discarded, because a crash during it loses a subtree of running sites.

`cargo test --release -p nexbridge-gateway --lib -- --ignored --nocapture measure_census_cost` simulates
three gateways, 2% loss and 20 to 30 ms of delay each way. It is seeded, and counts 60 bytes of headers
per message.

| Sites | Steady-state traffic per site, mean / maximum | From killing 10% until all three lists are right |
|---|---|---|
| 400 | 47 / 97 B/s | 3.9 s |
| 4,000 | 47 / 137 B/s | 4.5 s |
| 40,000 | 47 / 192 B/s | 13.4 s |

## Status no longer depends on the census for its capacities

The capacity lanes count in units of 16 Wh at 4,000 sites, rounded down per site. Status took the
unreachable capacity from the census if that matched the round, and from the rounded sum otherwise. The
assumption was that a census follows within seconds. Under loss bursts of 1 s with 10% of the sites
killed, 6 of 131 simulated checks had no matching census, and the first gave 905,345,568 Wh instead of
905,331,000. The capacity out of service was always rounded.

| Option | Result |
|---|---|
| A faster census | Not built. Any census lags the round, so some rows would still be rounded |
| The last exact figures with their age | Not built. Count and capacity would lag a fault by the census's 4 to 13 s |
| Capacity modulo 2^32 in the existing lane | Not built. It is ambiguous once 4.3 GWh are out of service |
| **Two lanes with the rounding remainders** | 0 of 131 checks fail. The median site sends 4.15 kB/s instead of 4.00 |

The numbers are from one run each of `scenario simulate` on the `bursts` case with 4,000 sites.

## The start of a census can depend on a level

A battery that ignores its setpoint is found only when its assignment changes, which depends on its level.
It then leaves service, and a listing followed 2 s later. The side channel test saw that. Such a change now
counts only at the next multiple of 10 s, so status names a drained or faulty site up to 10 s later; its
capacity still shows at once. A wiretap still learns the period. Hiding it needs a list of fixed size in every
summary, which would name the site up to 30 s late, and was not built.

## The summary's size

The summary was called constant in size, but had variable-length integers and an optional interval. Once [pacing](background-load.md) moved
a census next to a save, the side channel test found a reply that was one byte longer at levels of 0 to 3%. All its fields now have a fixed size.

## What remains

- A link carries one page of 175 ids per round trip, and a node forwards nothing before its whole
  subtree has answered. Pipelining the pages was not tried.
- A change that leaves the totals equal shows only in the next digest, up to 30 s later. In a rolling
  restart of 6 real sites, three drains appeared in no event, and one site was listed as drained for
  about 20 s after its return.
