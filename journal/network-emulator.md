# Network emulator

## Problem

Runs need loss, delay and partitions between 4,000 processes without root or netem, and a deployed site
must contain no fault injection. The load is about 125,000 datagrams/s, in one burst per epoch, on the
cores that the sites also use. The goal was a timing error under 1 ms. It is met for small fleets and
at the median of 4,000 sites, where the p99 is 2 ms.

All figures are single runs on a 32-core Firecracker VM on which other jobs used between a tenth and
two thirds of the cores, so differences of less than a factor of two mean little.

## Sockets

- One relay socket per node was not built: 4,000 descriptors, and one system call per datagram, since
  a batch rarely holds two datagrams for one socket.
- Chosen: one loopback IP address per node and one `SO_REUSEPORT` group. `IP_PKTINFO` gives the
  destination on receipt and sets the source on sending, so any 32 datagrams form a batch. 4,000 sites
  take 16 descriptors here.
- The delay runs from the kernel's receive timestamp, so a thread can read once per 0.5 ms tick, and no
  sender has to wake it.

## Cost

`emulator_load`: 4,000 blocking receivers, bursts of 60,000 datagrams in 100 ms.

| Threads | CPU per datagram | Overflows of 360,000 | Error, median / p99 |
|---|---|---|---|
| 2 | 27.4 µs | 191,505 | 174 / 311 ms |
| 4 | 25.1 µs | 78,301 | 121 / 247 ms |
| 8 | 21.9 µs | 0 | 48 / 157 ms |
| 16 | 27.9 µs | 0 | 15 / 112 ms |

I had guessed 3 to 10 µs and chosen one thread per 500 nodes. In the profile, the largest entry of the
relay threads is `_raw_spin_unlock_irqrestore`, with 28% of all samples against 1.4% for the next, the
heap. I read that as the wake-up of the receiver. A timer wheel would therefore gain little. The
default became one thread per 250 nodes.

## Scheduling

Real fleets of 4,000 sites under the reference conditions:

| Sites' scheduling | Error, median / p99 | Start-up | Response p99 |
|---|---|---|---|
| Default, then pinned, then pinned apart from 8 relay cores; with a settlement | 9.8 / 623 ms | 19.3 s | 2 s (power fell to 0) |
| nice 19 | 2.6 / 104 ms | 11.3 s | 0.44 s |
| nice 19, each site pinned to one core | 0.44 / 57 ms | 16.6 s | 0.45 s |
| nice 19, with a settlement and later site code | 3.4 / 229 ms | 6.5 s | 0.48 s |
| `SCHED_IDLE` (chosen), with a settlement, on the least loaded machine | 0.25 / 2.0 ms | 6.7 s | 0.44 s |

In a burst, a relay thread competes with up to 125 runnable sites per core. Without root its priority
cannot be raised, so the sites' is lowered. nice 19 was not enough. Within one run that alternated every
7 s, a relay thread waited for a core 35.7% and 32.0% of the time beside sites at nice 19, and 3.6% and
1.8% beside sites with `SCHED_IDLE`. The policy applies only above 25 sites per core, because a small
fleet would starve beside any other job and gains nothing.

Pinning lowered the relay's error but not the response time, and status was older (2.4 s against 1.6 s
typically), so it is not used.

## The ledger thread's priority

On slow hosts, a response near a settlement sometimes was not final after 2 s. I suspected the link and election
timeouts, which had just been shortened. The event log of real sites showed something else: sites dropped their result
and all their links together, which is how a node reacts to a stall of more than 1 s. The runner set `SCHED_IDLE` after
spawning a batch, and only for the main thread. 990 of 1,000 ledger threads had started by then, and so preempted the
dispatch of every site.

Each row has 12 runs of 25 reversals and one settlement, with 1,000 sites on 8 cores, on six machines in rotating order.
A site needs 0.30 to 0.46% of a core there, more than twice the usual figure, so a settlement saturates the machine.

| Main thread | Ledger thread | Slowest response of a run: median, range (s) | Slowest save of a run (s) |
|---|---|---|---|
| `SCHED_IDLE` | nice 5, as before | 0.68, 0.43 to 1.01 | 6.7 to 8.7 |
| `SCHED_IDLE` | `SCHED_IDLE` (commit `a8207f9`) | 0.48, 0.40 to 0.68 | 6.9 to 26.1 |
| `SCHED_IDLE`, pinned to one core | The same | 0.86, 0.38 to over 2 | 6.4 to 30.0 |
| **`SCHED_IDLE`** | **`SCHED_BATCH` at nice 19** | 0.52, 0.40 to 0.62 | 6.7 to 8.4 |
| nice 14, and a time slice of 0.1 ms for the relays | nice 19 | 1.34, 0.53 to over 2 | 6.7 to 27.8 |
| nice 0, and `SCHED_FIFO` for the relays, which needs root | nice 5 | 0.45, 0.39 to 0.59 | 7.8 to 29.7 |

The second row was the obvious fix, and was wrong: at 1,250 sites it missed P3's 30 s in two of six runs, and at 1,500 in
four. A commit sleeps several times, and presumably waits for a core after each sleep. The short time slice did not help
the relays, whose timing error had a p99 of 0.1 to 1.3 s.

The chosen option was then run alternately with the old one, six times each per size, with a settlement every 20 s:

| Sites on 8 cores | Slowest response of each run, before (s) | After (s) | Runs that miss the save deadline |
|---|---|---|---|
| 1,000 | 0.53, 0.54, 0.63, 0.72, 1.50, over 2 | 0.49, 0.50, 0.63, 0.63, 0.65, 0.72 | None |
| 1,250 | 0.67, 0.82, 0.96, 1.43, 1.88, over 2 | 0.48, 0.49, 0.53, 0.64, 0.96, over 2 | None |
| 1,500 | 0.62, 0.79, 1.07, three over 2 | 0.49, 0.74, 1.90, three over 2 | 2 before, 1 after |

It helps up to about 150 sites per slow core, and does not make an overloaded host usable. On a fast host, four alternating
runs of 4,000 sites show no difference: 0.41 to 0.42 s before, and 0.40 to 0.44 s after.

A site that stalls for more than 1 s is out of service until the next result. The checker knows of no such fault, so
an overloaded run can also fail `fair_share` by tens of Wh; that explanation is inferred.
