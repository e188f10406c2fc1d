# The CPU cost of an interval

## Problem

With 4,000 site processes on 32 cores, the machine ran at 100% for 6 to 10 s after each interval's
end. Response times rose, and links were saved later than the target of 10 s.

`perf` at 400 sites showed no hot function in the product. Task switches and wake-ups led the profile,
and signature arithmetic was below 1% of it. An interval caused 75 datagrams per site, of which the
clearing epoch needs 20. The store's thread took about 3 ms and 7 commits.

## Options

| Option | Outcome |
|---|---|
| Slower timers | Saved no datagram: see `settlement-clearing.md` |
| Time slots, with one datagram per link and slot | Still about 24 datagrams per site besides clearing. Not built |
| A symmetric exchange with three commits | Needs a rule for conflicting stored amounts, and a new proof. Not built |
| **Piggyback the exchange on dispatch datagrams** (commit 82375af) | Chosen |
| `fdatasync`, a small reused log, smaller pages | No measurable gain (below) |

Dispatch already sends two datagrams per link and direction in every epoch. The exchange now takes one
step per epoch in them, and one commit between two epochs stores the steps of all links. That also
spreads the work over four seconds, on a schedule that depends only on the epochs and the site id.

- A message travels in both datagrams. With one copy, each loss would cost a retransmission timeout
  of two periods, and among 12,000 links some lose three. This was estimated, not measured.
- The offer does not wait for the statement's commit, so it travels with the totals. It needs no
  durable state.
- A link that is catching up, or still unsaved after 5 s, sends datagrams of its own as before.

## Gain of piggybacking

4,000 processes on an otherwise idle 32-core machine, a reversal every 2.03 s, 20 s intervals, three
alternating runs of 55 s. The second commit also has unrelated changes.

| | c8e0f9e | 3a673a4 | No settlement |
|---|---|---|---|
| p99 response, s | 0.42, 0.45, 0.40 | 0.40, 0.41, 0.39 | 0.38 |
| Save time p50, s | 7.2, 7.6, 6.8 | 5.3, 5.6, 5.9 | |
| Save time maximum, s | 11.5, 12.2, 10.6 | 7.0, 8.0, 8.2 | |
| CPU per site, % of a core | 0.215, 0.230, 0.212 | 0.179, 0.178, 0.182 | 0.115 |
| Machine load after an interval's end | 100% for 6 to 8 s | 70 to 95% for 5 s | 26% |
| Sent per site, kB/s | 4.64 | 4.93 | |

The change alone, with 240 processes of each version running side by side on a busy machine, twice:

| Per site and interval | Before | After |
|---|---|---|
| Datagrams saved | | 46 and 37 |
| Store thread, CPU time | 3.0 to 3.4 ms | 2.5 to 3.2 ms |
| Main thread, CPU time | 4.6 to 13.6 ms | 7.3 to 11.7 ms |
| Save time p50 / maximum | 3.5 / 5.3 s | 4.5 to 4.6 / 6.3 s |

At that size the gain in CPU time is below the noise, and an idle fleet saves a second later. The
duplicate copies cost about 9 kB per site and interval. The gain appears where wake-ups are contended.

## Store settings

80 processes per variant, side by side. CPU time of the store's thread in three intervals:

| Variant | ms per interval |
|---|---|
| **`fsync`, log of 256 pages** | 2.8, 3.1, 3.0 |
| `fdatasync` | 2.7, 3.1, 3.4 |
| Log of 32 pages | 2.9, 3.9, 2.5 |
| `fdatasync`, log of 32 pages | 3.1, 3.7, 2.6 |
| The same with pages of 2 KiB | 3.2, 3.1, 2.7 |

The guess that a reused log would spare the inode's write was wrong: the thread slept as often per
commit. The file system was ext4 without a journal, so one with a journal may differ.

## What remains

With 480 processes, `perf` attributes 6.7 ms per site to an interval: 2.7 ms in the store's thread
and 4.0 ms in the main one, where no function exceeds 0.25 ms. The load at 4,000 processes is several
times that per site. The cause was not profiled; 24,000 commits to one disk within five seconds are
the suspect.

An attempt to reproduce it with 3,000 processes on a machine that other jobs saturated failed: the
sites were starved of CPU, and an interval cost only 3.1 ms per site.

## Receipts at 4,000 sites

The sections above describe the first release. With receipts, the slowest save took 9 to 11 s. `perf record -a` of 4,000 processes and
timestamps in the simulator gave this sequence:

| From the interval's end | What happened |
|---|---|
| 0 to 1.3 s | All sites synchronized their ledgers, and the header's commit waited for the same disk. It takes 0.1 s in the simulator |
| To 5.3 s | The exchanges took about 8 cores. All sites sent within the same 50 ms of each 300 ms |
| To 6.1 s | Signing and storing saturated the machine |
| To 9.1 s | The log replicated 3.3 MB. After 2 s every site polled through a detour, and 755 simulated sites sent their receipt again |
| To 9.8 s | All sites stored their acknowledgements |

The settlement thread took 4.7 ms per site, of which 1.5 ms is curve arithmetic, and the ledger's 3.2 ms. By count, an interval causes about 140 datagrams per site.

| Change | Measured in the simulator, 4,000 sites |
|---|---|
| A stream's acknowledgement covers 1,024 segments, with at most 256 in flight as before | From filing to saved, the median fell from 2.7 to about 1.8 s |
| The window also grows with segments that arrive behind a gap | 0.2 to 0.3 s more, but `masks-geo200` was up to 4 s slower. Dropped |
| The first poll takes the receipt's path | No gain in `masks-geo200`. It is meant for real hosts, where the log takes over 2 s; not timed by itself |
| A random phase per site, with 11, 12 and 13 exchanges | Largest record with the pool, scaled to 5 minutes: 4.4, 0.5 to 2.1, and on real processes 0.3 to 1.7 kWh. It was 0.3 to 1.2 with 14 in phase. Chosen: 13, for the margin to 5 kWh |
| The interval's write and its replicas wait for the header, for up to 0.5 s | It matters only on a shared disk; not timed by itself |

With random phases, mass crosses nearly two links per exchange. In a model of 5 to 9 sites, 13 exchanges left 25 times less of the masks.
The price is that the pool's own balance ends up less evenly, up to twice a site's part. That exceeded 5 kWh in 4 of 3,700 fleets
of 5 to 7 sites with up to three very large ones. Of three that I repeated in phase, one did too.

All changes together, 4,000 processes, one interval per run, a reversal every 2.03 s, alternating:

| | `a831519` | These changes |
|---|---|---|
| Save time p50, s | 9.2, 10.2, 8.9 | 7.3, 7.3, 7.3 |
| Save time maximum, s | 9.8, 11.5, 9.4 | 8.0, 7.8, 8.0 |
| CPU per site, % of a core | 0.176, 0.180, 0.182 | 0.165, 0.167, 0.166 |
| Slowest response, s | 0.41, 0.39, 0.35 | 1.00, 0.67, 0.95 |

The slowest response is worse. The likely cause is that signing now coincides with this scenario's setpoint at 4.4 s, and fell between
two setpoints before. I did not verify that. A fourth run, beside compilers, had a slowest save of 10.7 s and a response of 2.0 s.

`masks-geo200` gained nothing: its slowest save is 22.3 to 25.1 s in three seeds with 12 exchanges, and was 22.1 to 23.3 s. At 20% loss the window
of the gateways' streams stays at its minimum. A window that reacts to delay instead of loss would help, and was not built.

With the end of a clearing spread over two seconds and one crash a second, the 3,971 real sites that were not killed saved after a median
of 8.2 s and at most 15.5 s. That is one interval, dated by the files' modification times, because the run was cut short.
