# Epochs that wait for a few starved hosts

## Problem

With 100,000 real sites, an announcement reached the sites within 0.57 s, but an epoch took 2.0 to 2.7 s in an idle fleet, and a median of 3.6 s under setpoints. One or two hosts
of 192 were starved, with stalls of 0.1 to 0.7 s. The period stretched to 3 s, and a loss of 10% took 9 s to cover.

The simulator shows the same with 1,000 sites of which 40 each stall for 0.1 to 0.7 s and run for only 10 to 30 ms in between. Its epochs took 1.0 to 1.3 s at first and 2.2 s after 10 s, which gave the cause:

1. **Stalls inflated the reply timeouts** to their cap of 1 s. A lost datagram then cost that second and another stall.
2. **A starved site sent one request per stall,** so it needed five stalls to give up a dead neighbor.
3. **The period followed the slowest site.** Fewer epochs relieve no host that other processes starve, and delay the next total.

**The changes below were built and then removed,** because they [collapsed an overloaded fleet](#real-hosts). The commit "Let the timeouts and the period follow overload again, and prove a black hole by a segment's losses" removes them.

## Options

One run each, with 10% of the other sites killed at 26 s. The rows add to each other. Differences of 0.2 s in the median and of 1 s in the last column are noise.

| Change | Epoch, median / longest (s) | Kill until its total (s) |
|---|---|---|
| Before | 2.15 / 3.11 | 6.05 |
| The period stretches only as far as the mean site or a quarter of the initiator's links are slow | 2.25 / 2.63 | 5.71 |
| The reply timeout is at most 100 ms above twice the shortest recent round trip | 1.45 / 2.34 | 4.57 |
| A link waits 1.5 times its own peer's longest stall | 1.60 / 2.59 | 4.35 |
| Rejected: no node selects a stalling peer as its parent | 1.58 / 2.20 | 4.26 |
| Overdue requests go out at once | 1.82 / 2.60 | 3.13 |
| Rejected: a stalling node sends each frame twice | 1.62 / 2.01 | 3.09 |
| Without the two rejected ones, and with the requests spread over the peer's stall | 1.59 / 2.21 | 2.87 and 4.60 in two builds |
| A node subtracts its own stall from its samples, by the peer's timestamp | 1.50 / 2.05 | 2.19 |

The rejected ones are in the commit "Try leaf-only stragglers, immediate copies and late bursts of requests". I had expected the choice of parents to matter most.

With the same 40 sites on four hosts that run for 0.2 to 1 s between stalls, the median epoch went from 0.91 to 0.87 s and the kill from 1.55 to 1.32 s. A total omitted a mean of 1.5 running sites before, and none now,
because the link's own timeout does not decay while its peer goes on stalling.

## Real hosts

Each cell is one run.

| Fleet | Before | With the changes | After their removal |
|---|---|---|---|
| 12,000 sites on 24 hosts with idle time: epoch, median and p90; slowest response | 1.14 and 1.9 s; 1.1 s | 0.74 and 0.9 s; 0.44 s | |
| 100,000 sites on 192 hosts with 35% idle time: datagrams per host; median epoch | 2.41 million; 3.6 s | 4.57 million at twice the period; 7 s | |
| 1,100 sites on 3 saturated cores for 25 s: datagrams; median response | 630,000; 3.9 s | 821,000; 2.0 s | 405,000; 0.95 s |
| The same for 40 s: median response | 1.7 s | 3.2 s | |
| 200 simulated sites that all stall for 0.03 to 0.3 s: datagrams per site and second | 19.6 | 24.9 | 19.8 |

The runs on 3 cores shared their machine, so only their datagram counts say much. The builds of the second row differ by other work too.

A timeout that ignores stalls is right while few hosts stall. When all do, nearly every frame times out, and the requests cause longer stalls. I had tested only a few slow hosts, in a simulator that has no
processor limit and so cannot show that feedback. A second attempt must turn the short timeouts off by the fleet's load, and be judged by datagram counts on saturated hosts.

In that run of 100,000 sites the initiator's socket overflowed during a settlement and repeated audits, and all its links timed out. For the next 66 s it announced an epoch every second and finished none, probably because its links kept
failing. Nodes follow an initiator for as long as its announcements arrive, so no other gateway took over, and the fleet stayed at 0 W until a scheduled fault paused that gateway. That is [fixed](initiator-without-totals.md): an
initiator without totals now gives way.

## What stands in the way

An exact sum needs every site once, so an epoch lasts at least the longest stall and two floods: 1.1 s here. Two starved neighbors take three stalls, because each needs the other's seed, and that
decides the median. Dropping their link would leave them fewer masks, and omit a site with only one other neighbor. It was not built.
