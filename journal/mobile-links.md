# Epochs on mobile links

## Problem

With round trips of 200 ms, 100 ms of jitter and 5% loss, the `mobile` workload had a p99 response of 13.3 s at 1,000 simulated sites (seed 7301, `df7d0591`).

## Where the time went

A datagram takes 0.125 s per hop, and an announcement reaches the last of 1,000 sites after about 0.65 s. The times are those of a single crash, in seconds.

| Step | Limit | Before | Now |
|---|---|---|---|
| The next epoch reaches the dead site's neighbors | 0 with heartbeats; half a period | 0.35 | 0.25 |
| Their links time out | 0.3 for one reply, 0.6 with a retry | 1.15 | 0.85 |
| The sums reach the initiator | 0.65 | About 1.1 | About 0.7 |
| The switch starts at all sites | 0.65 | 1.26 | 0.76 |
| **The survivors can act after** | **1.6 to 2.2** | **3.9** | **2.6** |
| A cut-off site's lease ends, for which they wait | 2 | 3.6 to 4.0 | 2.4 |

The dead site's inverter reverts after 2 s, so each crash of a balancing site kept the power outside for 2 s. Three causes:

1. **One retransmission timer per link served all epochs.** Each new frame or new kind of wait restarted it, and with three or four overlapping epochs that
   postponed most retransmissions. This, and not the losses themselves, made an epoch take 2.0 s, and 2.6 s at a period of 500 ms.
2. **The lease's times followed the duration of an epoch,** which waits for the slowest frame. An announcement does not.
3. **The period stretched** to 0.7 s and changed with every epoch, which moved the instants at which sites renew their timers.

## Options

Each row is one run with 1,000 sites. The first table is the workload, and the rows add to each other.

| Change | Epoch, median (s) | Outside per setpoint, p50 / p90 / p99 (s) | Median site (kB/s) |
|---|---|---|---|
| Before | 2.27 | 1.00 / 6.6 / 11.8 | 6.1 |
| Times from the flood, a period of 500 ms, requests 45 ms apart | 2.55 | 0.67 / 3.7 / 9.4 | 9.4 |
| A deadline per epoch and link, one copy of each offer and two of each sum | 1.67 | 0.66 / 2.7 / 5.0 | 12.7 |

The second is 20 s with four mass kills, all with the deadline.

| Redundancy | Epoch, median (s) | Median site (kB/s) |
|---|---|---|
| One copy of an offer, two of a sum | 1.65 | 11.4 |
| One copy of each | 1.66 | 10.4 |
| No copy of an offer, one of a sum | 1.80 | 10.5 |
| The first row, with pruned announcements | 1.67 | 10.1 |

I had expected redundancy to be the main gain. It is 0.15 s, and free, because it spares as many requests. Pruning delays the sum after a mass kill by about 0.1 s.
In use are one copy of each frame, pruning on slow links too, and a single first request while the peer is heard. With 300 sites and flapping links that took the
traffic from 12.4 to 7.6 kB/s, against 6.8 before, and the epoch from 1.43 to 1.56 s.

| Reasoned and not built | Why |
|---|---|
| Seeds that the previous epoch has exchanged, so that no node waits for an offer | It saves 0.25 s of a calm epoch. An epoch that meets a fault waits for the timeout anyway |
| A lease of 2 s | A successor's renewal needs a period, a margin of 0.9 s and a flood: 2.3 s |
| Masks shared with the initiator, so that any subset has a sum and nobody waits for a straggler | The initiator needs the list of counted sites, and a gateway that is also a neighbor would learn an offer |

## Fresh seeds: the p99 is missed

One run per cell, except for the last row. 4,000 sites were not simulated: a run takes about 20 minutes of one core.

| Workload and build | Response, p50 / p90 / p99 (s) | Outside, p99 (s) | Within tolerance |
|---|---|---|---|
| `mobile`, 500 sites, seed 9101, `f502def6` (the parent) | 1.06 / 6.9 / 12.7 | 11.5 | 62% |
| The same, `d250c03f` | 0.73 / 4.5 / 8.1 | 7.8 | 70% |
| The same, `6b51fc23`, which has [the changes for overload](slow-hosts.md) and other work | 0.55 / 5.5 / 12.1 | 12.0 | 70% |
| `mobile`, 1,000 sites, seeds 9101 and 9102, `6b51fc23` | 0.52 / 3.7 / **13.6** | 12.6 | 77% |

`churn` and `harsh` with 500 sites have the same p99 response at `f502def6` and `d250c03f`: 1.98 and 3.48 s. The p99 outside of `harsh` rose from 2.57 to 2.72 s.
Of 300 campaign seeds from 92000000, the same two fail at both, and 54 and 55 break the bound on a fault's cost.

**What stands in the way is the restart wave.** In both runs of the last row, the missed deadline spans one, in which 3% of the sites die about every 1.2 s for 11 s.
The five setpoints of a wave decide the p99.

- An epoch has no total if a site dies between its offer and its sum. On mobile links a batch thus voids the epochs of about 1.2 s of starts (estimated), so few finish.
- Even if all finished, the survivors could act only 1.6 to 2.2 s after a batch. Each reversal would meet one that is not summed, at twice its share. So 2.5 s outside
  seems out of reach for this workload with any sum that crosses the mesh twice. That is reasoned.

## Why epochs fail in a wave

Two runs of 500 sites, each with 42 batches of 15 crashes, one per 1.33 s. The *delay* is from a batch to the first total of an epoch that started after it.

| Change | Totals | Delay, mean / longest (s) |
|---|---|---|
| Before | 69 | 4.01 / 15.7 |
| **A voided epoch does not stretch the period** | 92 | 2.62 / 6.5 |
| That, with requests 10 ms apart | 88 | 2.68 / 6.3 |
| That, with the announcement on every link | 96 | 2.52 / 5.9 |
| That too, and a link is reset as soon as its offer is overdue | 125 | 2.05 / 4.2 |
| That, and a dead neighbor's link is reset in every open epoch, which repairs voided ones | 141 | 1.95 / 3.7 |
| **Early resets only in a series of losses, and 80 ms later** (with the [timeouts that were removed](stragglers.md)) | | 2.24 / 6.3 |

So the period did stretch: each voided epoch passed for load, and fewer epochs met fewer gaps. The rejected rows are in the commit "Try early resets and repairs of open epochs on slow links".

- **A repair gains 0.1 s.** Its corrections wait for the same timeout as the next epoch, and climb the same tree, where the next batch meets them.
- **Early resets at all times omit running sites.** With stalls of 0.1 to 0.6 s the p99 response rose from 2.0 to 4.5 s, and in fleets of 9 to 20 sites false omissions broke `no_swing`.
- Masks that cancel for any subset would let a gateway and one neighbor learn an offer. A sum that is sent before the children's needs a second report per site, and some victim of a batch is always between the two. Both are reasoned.

**The p99 did not move.** Over three runs of `mobile` with 500 sites it was 11.4 s before, and from 9.4 to 12.0 s with these variants. With the changes to holds of the same day and the removed timeouts, 1,000 sites on the fresh seeds 9301 and 9302
had a p99 response of 7.9 s, and 7.6 s outside.

**What stands in the way is not the gather.** In the wave, two thirds of the setpoints have a batch from 0.5 s before to 0.6 s after them, which is about the time of their flood. No message shows which of those sites have followed, and 9% of such setpoints
finish within their 2 s. Of the others 28% do; the error often outlasts a timely total, probably because voided epochs leave a batch undated.

A copy of an offer now has the announcement if its peer was recently a child. A lost one had made a lease late, which took 9 balancing sites beyond the command in 4 of 32 runs, and in none with the announcement in every copy.
It raises the traffic of a calm fleet of 500 sites from 7.1 to 8.3 kB/s.

## Open

- Under flapping links, about 1.4% of the sites withdraw from every epoch. A mask that such a site shares with the initiator would keep it counted.
- Mobile links cost 8.3 kB/s per site, against a cap of 5. Copies are about 3.5 kB/s of that.
- On reference links, an overdue epoch could waive the least link timeout of the next one, which might save 0.35 s after a crash. It is not measured.

## Detailed rules

Send times and acknowledgements give the round trip, and bound each datagram's transit time.

A link has one retransmission timer and no heartbeats. A frame that is unanswered after the *reply timeout* (the round trip plus four deviations, at most 1 s) is repeated as a request, and again a third of that time later. Three more requests follow at that spacing, with no frame but a setpoint. After five unacknowledged requests and, unless an announcement suspects a loss, at least 350 ms plus its [tolerated stall](../docs/protocol.md#slow-hosts), the link is down: only epoch frames cross it, and it is probed at least every 300 ms or reply timeout.

On a link whose least round trip exceeds 120 ms, each new state of a gather is sent again after 40 ms, with the announcement only if the peer was a child in one of its last two epochs. Requests are 40 ms apart there too, or an eighth of
the reply timeout if that is longer. If the peer has just been heard, the first one waits for its reply.

A *series of losses* starts with a lease whose site count is below the previous one by 8 and by 0.5% or more. It lasts 5 s from the newest such lease, or from a later announcement that suspects a loss. Meanwhile, links
above 120 ms carry every announcement. If an offer is unanswered there 80 ms after its reply timeout and two other links have theirs, the node resets the link in that epoch without waiting for it to go down.

A link is *congested* once its round trips have exceeded its least one by 1 s for over 50 ms, and until they are within 300 ms of it. It then:

- repeats a frame only after 1.5 of those round trips, and keeps one segment per stream in flight;
- carries announcements between sites only in requests, and to a peer that was a child in one of its last two epochs;
- is probed at most twice per round trip while it is down, and only requests are answered.

A stream's window shrinks once the stream delays the link by 25 ms or half of its round trip.
