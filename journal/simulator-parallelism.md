# What a simulated day costs

## Problem

A day at 4,000 sites has about 9 billion datagrams, and should take 30 minutes on 32 cores. That
allows 6 µs per datagram, with the production code and its encryption.

## Design

No datagram arrives sooner than the smallest link delay, 20 ms under the reference conditions, so
hosts are independent within such a window. The shards are fixed by the fleet's size, which makes the
outcome independent of the thread count. A thread starts each window with the same shards, for its
cache, and then takes those that others have not started. Every window ends with a barrier, so other
load on the machine costs more than its share: at a load average of 70 on 32 cores, 8 threads at the
lowest priority simulated only 1.1 s per second.

## Measured

One thread, RegD, on a 32-core AMD EPYC with 32 MiB of shared L3 cache that other jobs also used.

| Sites | Settlement interval | CPU per datagram |
|---|---|---|
| 100 | 300 s | 5.1 µs |
| 4,000 | 30 s | 9.1 µs |

The profile is flat: no function has more than 5.2%. Every site verifies every setpoint, which is about
12%, and the link encryption about 10%. Most of the rest is spread over the first accesses to a host's
state, since each host wakes with cold caches.

| Option | Result |
|---|---|
| Huge pages for the heap (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) | No gain: 43.7 against 38.8 CPU seconds, in one pair of simultaneous runs |
| Verify each setpoint once for all sites | Not built. It gains at most 12%, and needs a way around the signature check in production code |
| Skip the encryption | Not built, for the same reason |

## Two traps in scale tests

- `--mesh ring` has 80 hops between sites, but the gateways' 48 entry links cut that to 14 for
  dispatch. Its response time of 0.36 s was what gave this away. A true diameter of 82 needs a ring of
  2,560 sites, on which settlement, which cannot use the gateways, has 640 hops.
- A site that is still dead at the end makes the simulator wait the full 30 s for its neighbors'
  records, which added about 45% to the datagrams of a short run at 40,000 sites.
