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

## Open

- The third row is worse than the second, and I did not separate a redraw from a cause. I suspected that voided epochs count as time in queues, which doubles the period
  in a wave. Counting an unfinished epoch only while a neighbor stalls gave identical figures at `fc4e92f7` (p99 of 12.0 s). So either the period does not stretch,
  or losses on mobile links pass for stalls, which would also extend the timeouts. The initiator's debug log shows both.
- Under flapping links, about 1.4% of the sites withdraw from every epoch. A mask that such a site shares with the initiator would keep it counted.
- Mobile links cost 7.6 to 9.0 kB/s per site with 300 sites and flapping links, against 6.8 before and a cap of 5.
- On reference links, an overdue epoch could waive the least link timeout of the next one, which might save 0.35 s after a crash. It is not measured.
