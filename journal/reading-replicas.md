# Neighbors hold the unacknowledged readings

## Problem

A site that lost its disk continued from its last receipt, and billed all energy since then in the earliest open interval.
With intervals of 20 s and changing prices, the independent check found 9 to 15 of 150 final amounts up to 10% off. A meter
reset in that time also lost energy: 12 kWh in the scenario of seed 813336.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Problem |
|---|---|
| Divide the energy by time, or by the headers' indexes | An estimate. The site does not know when it crashed. For the usual loss, in the middle of an interval and followed by a long outage, the earliest interval is exact and any division is wrong. An island's energy does not follow the index |
| Send the reading to the gateways at the interval's end | It doubles their requests, and does nothing in a partition or without a majority, when most readings are at risk |
| Replicas on the neighbors' disks | They would also survive the restart of all neighbors, for one more write per neighbor and interval, and a new table |
| **Replicas in the neighbors' memory** | Lost only if every reachable neighbor restarts while the site is down |

Unlike the first release's copies, replicas need no quorum and no vote. Each is authenticated by its owner and holds samples of
cumulative registers, so any subset merges into a chain that bills no energy twice.

## Decisions

- Nothing is sent at a register's discontinuity, because the time of a rollover would reveal the energy. The 10 s period covers it.
- The replicas of an interval's end are unacknowledged datagrams, at first spread over 1 s by site id. They now travel with the header: see `settlement-cost.md`.
- A starting site queues its battery readings until all neighbors have answered or 2 s have passed. Otherwise its first reading
  would absorb the lost intervals. It holds back no power for this.

The traffic is computed, not measured: about 35 B/s per site at 5-minute intervals.

## Results

| Test | Before | After |
|---|---|---|
| Independent check, `random`, final amounts outside the margin | 3 of 48 on 48 real sites with mobile links | 0 of 60 in seeds 1 and 2, on 30 real sites of one machine |
| The scenario of seed 813336, simulation seeds 1 to 40 | 1 fails | 0 |
| Independent check, `random`, local seeds 5, 8 and 9 | 12 of 144 | 2 of 144, before the fix for pauses in `settlement-meter.md` |

The runs in the first row differ in more than the code. Seed 819815 no longer fails in 40 simulation seeds, with or without replicas.
In seed 800319 the audit had suspended an honest site, which was no fault of settlement.

## Campaigns

`--random-faults --settlement`, with release builds:

| Seeds | Code | Failing |
|---|---|---|
| 881000 to 882999, 900000 to 902499, 903000 to 903999 | With replicas | 881279 (below) and 901607 (fixed) |
| 904000 to 910999 | `a3b5d0c` | None |
| 912000 to 927499 | The settlement code of `f69683c` | 913554, 915019, 915603, 916749, 921479 |

The five break `metered_energy` and `restart_counts_energy_once` by 7 to 46 kWh. In each, a site of 27 to 157 MW has a 16-bit rollover and loses its disk,
in four of them together with all other sites. The first four also fail on two earlier builds, so the fix for pauses did not cause them. I did not trace
their readings; the likely cause is that of 811331 below. `unobserved-rollovers.md` confirms that, and has the fix.

## What remains

When a whole side of a partition loses its disks, the replicas go too. In the independent check, 17 of 120 amounts were then wrong, the worst by 0.36 of 4.87.

Each of these has two explanations that give the same readings, so a rule can only choose which one is billed wrongly.

| Seed | Readings | Error |
|---|---|---|
| 811331, general campaign | A register of an 80 MW site is reduced modulo 65,536 Wh in the second in which the site is down. A reset fits too | 17 kWh too much charge |
| 881279, settlement campaign | An idle meter is reset at 63 Wh, reads zero for 19 s, and then 68 Wh. A meter that had no value fits too | 63 Wh not billed |
| Independent check, seed 1 | Probably the energy between the last reading and a reset of a running site's meter | 27 Wh not billed |

## Detailed rules

| When | What is sent |
|---|---|
| With an interval's header, or 0.5 s after its end | The readings that each neighbor lacks, up to 576. A neighbor whose link is down gets them when it returns, and each writes them within 0.5 s |
| With each receipt | Its [checkpoint](../docs/settlement.md#key-shares) |
| Every 10 s | The open reading, to one neighbor in rotation |
| After either end of a link restarts | The neighbor's replicas back to it, and then all unacknowledged readings |

A site that starts without the gateways' time stores its registers every 10 s with its own clock's time. The next process
orders that sample among the others by its age.

A starting site waits up to 2 s for its ledger and the replicas, and merges them. It moves power meanwhile. What arrives later
corrects the intervals that are not filed yet. One neighbor's replicas suffice. A site whose disk is empty or old, and that lacks the readings
of an ended interval waits for 15 s after its connection for a neighbor that has them. A neighbor can withhold them, but can neither read nor change them.

Without `history-keys.json` or its former key, a rekeyed site can prove no more than the authority, which can enroll any key under its id. So it gets back only what keeps
its bill exact: its unacknowledged readings, and a *checkpoint* with the registers and the sums of its newest receipt. The key of those
replicas is split among its neighboring sites, if it has at least two. It needs every share, and files nothing until each neighbor has
answered or has left its manifest; its log names them. Fewer than all shares reveal nothing, and all of them open no receipt.

## Spread writes, reverted

For a time, each site wrote its neighbors' replicas from 0.5 to 2.5 s after the header, by its id, to spare shared hosts a burst. Until the first neighbor has written,
a lost disk together with a power loss at all neighbors loses the reading. The registers still hold the total, unless they are reset too, but the interval's price is lost.
The gain had never been timed, so the writes are at 0.5 s again (`every_neighbor_has_written_the_replicas_1_s_after_a_long_interval`).
