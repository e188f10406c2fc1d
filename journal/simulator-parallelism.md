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

## Where the time went

One thread, RegD, on a 32-core AMD EPYC virtual machine that other jobs also used, a datagram took
5.1 µs at 100 sites and 9.1 µs at 4,000. No function had more than 5.2%. The setpoint signature was
about 12%, the link encryption 10% and glibc's allocator 10%. Most of the rest was the first access
to each part of a host's state. On that machine a dependent load over 256 MiB took 770 to 810 ns with
4 KiB pages, and 290 to 440 ns with huge pages.

## Result

4,000 sites, RegD, `--crash-period 20`, 4 threads on 4 cores, the release profile, the builds in turn.
Figures are CPU seconds, user and system, and include the start-up. Every output file is byte-identical
to that of `b430bfd`, also with 19 threads and for 200 sites with kills, partitions, pauses, wipes and
rollbacks.

| Build | 100 s, interval 300 s | 120 s, interval 30 s |
|---|---|---|
| `b430bfd` | 143.8, 141.5, 132.7 | 257.1, 238.1, 228.3 |
| With the memo, inline keys and mimalloc | 107.1, 102.7, 108.7 | |
| With the prefetches and the other options too | 78.8, 76.7, 78.3 | 145.9, 136.1, 135.4 |

`RUSTFLAGS="-C target-cpu=native"` then gave 68.1, 66.1 and 67.9 against 78.8, 72.4 and 71.3, with the
same output. It is not the default, because the binary must run on other processors.

With that flag, 630 s took 17.4 s on 20 idle cores, start-up included, and about 15% of the samples were
at the barrier. Of four runs on 19 threads, three took 17.5 to 18.1 s and one exceeded a limit of 20 s, as
did a profiled run on 20. A short run gains less there, 6.5 against 8.0 s for 100 s, because the new
build's system time is higher: 49 against 23 s.

## Options

Separate runs differed by up to 25% under other jobs' load, which hid every prefetch option. Each shard
therefore drew an option set per window, within one run on 4 threads of a build without LTO. The
percentages marked * come from that run. "Share" is a part of the profile before the change; those
options were timed only together.

| Option | Own effect | Kept |
|---|---|---|
| Verify each setpoint once per thread, through `Node::set_setpoint_verifier` | Share of about 12% | Yes. A real process still verifies every setpoint |
| Session keys inside the link instead of in snow's boxes | Share of 3.1% | No (commit `f835ab4`). It needs an own copy of Noise's transport phase |
| mimalloc with huge pages, for simulations only | 28.8 against 31.2 CPU s, and 29.9 without its large-page option (preloaded, 500 sites, one set of simultaneous runs) | No (commit `1f98cff`); see below |
| glibc with `glibc.malloc.hugetlb=1` | No gain: 43.7 against 38.8 CPU s. With `top_pad` of 64 MiB too, 26.5 against 31.2 | No. It needs an environment variable at the start of the process |
| Map huge pages ahead of the heap, and never unmap | The first write to one took 23 to 34 ms and stalled the window. Share of 2.4 to 6.3% | No. It needs mimalloc |
| Compare the substituted peers without `memcmp` | Share of 3.2%. The vectors are usually empty; a microcode assist for the masked load is the presumed cause | Yes |
| Allocate settlement's encodings and timeouts once | `realloc` fell from 2.8 to 0.4% | Yes |
| Prefetch the host two ahead | 2.3%* | Yes |
| Then the next host's small vectors, and its epochs | 2.7%* and 1.1%* | Yes |
| Prefetch the sender's link and its epoch states | 4.0%* | Yes |
| Prefetch all links and epoch states instead | 3.2%*, for more memory traffic | No |
| Skip those prefetches for timer events | 0.4%* | No |
| Prefetch settlement's site and links | 3.8%* | Yes |
| Also its chains and backups | None* | No |
| Prefetch the mailboxes of a batch of datagrams | 0.5%*; more is expected where cores share no cache | Yes |
| All kept prefetches of that run | 15%* | |
| Sample power and read ledgers on all threads, reserve the battery trace, check while saving | Not timed | Yes |
| Keep the threads awake between samples (`10e47cf`) | Slower in four pairs under other load, by 7 to 19%. No difference on idle cores | No |
| Smaller shards | Not built. Replaying measured shard times, without outliers, gives 32 threads an efficiency of 71%. Each shard rounds its own power sum, so the traces would change | No |
| Skip the encryption | Not built. Its kernels are 13% of what remains | No |

mimalloc was removed again. Its start-up code runs in every process and asks for a huge page, which 15 of 4,000 real
sites got: they used 3.3 MiB, against a target of 2. A run of 60 sites had shown only 0.1 MiB more. Its gain on 4 threads
also vanished on 27, where 400 s took 14.1 and 11.7 s with it, 12.6 and 11.3 s without it, and 12.3 and 10.0 s with glibc's
tunables.

Without mimalloc (`14c0968`), 200 s on 32 idle cores take 8.8 to 9.8 s and 254 to 282 CPU seconds. `b430bfd` takes 12.5 to
13.6 s and 349 to 381 CPU seconds. Those are four alternating runs each.

A wrong guess: 500 sites on 4 cores looked like a model of 4,000 on 32. Below 2,000 sites the fleet
ramps between results, so timer events dominate and the profile differs.

## Growth over a day

At 4,000 sites, the first 310 s took 30 s on 3 threads and the next 303 s took 31 s. 20 sites simulate
14,400 s with 480 intervals in 23 s, and their checks and output take 0.6 s more. By inspection, the
checkers are linear in the duration, apart from one scan of the fault list per fault event. They run on
one thread, beside the writer of the traces.

## Two traps in scale tests

- `--mesh ring` has 80 hops between sites, but the gateways' 48 entry links cut that to 14 for
  dispatch. Its response time of 0.36 s was what gave this away. A true diameter of 82 needs a ring of
  2,560 sites, on which settlement, which cannot use the gateways, has 640 hops.
- A site that is still dead at the end makes the simulator wait the full 30 s for its neighbors'
  records, which added about 45% to the datagrams of a short run at 40,000 sites.

## A second profile

At `f77484fb`, on a heavily shared machine, neither the simulator nor the privacy audit has a large gain left that is safe.

| Share of the samples | 4,000 sites for 20 s, start-up included | One fleet of the audit |
|---|---|---|
| `memmove`, from many callers, none above 0.8% in the audit | 6.3% | 7.7% |
| Curve arithmetic, of the listed functions | About 15% | About 6% |
| The allocator | About 3% | About 7% |
| Any other function | At most 2.1% | At most 2.7% |

Identical signatures are already verified once per thread. The audit's capture and observers are about a tenth of its time.

The build matters more. With `lto = "off"`, which also stops inlining within a crate, one shard of the audit took 15.7 CPU seconds, against 11.2 with the release profile's
thin LTO. That is one simultaneous pair, with identical output. Measure with the release profile unchanged.
