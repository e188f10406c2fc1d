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
