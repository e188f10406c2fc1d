# CPU time per site

## Problem

The first complete version used 0.29% of a core per site, against a target of 0.2%.

## Roofline

A site of degree 6 sends and receives two datagrams per link and epoch, plus its gather, the setpoints
and one Modbus poll and write. That is about 23 datagrams a second in each direction at the default
period. Encryption takes 0.8 µs per datagram, 0.004% of a core. A bare loop that only wakes for a
datagram was measured at 71 to 84 µs per datagram on such a machine, which gives 0.16 to 0.19% if each
datagram causes its own wake-up.

`perf` on 4,000 processes showed about 75 µs per wake-up and a flat profile. With 125 processes per
core, every wake-up starts with cold caches and an empty TLB, so the cost follows the memory that is
touched and not the instructions.

## Options

| Change | CPU per site, median of the sites | Method |
|---|---|---|
| None (`3d0e57f`), 500 ms period, settlement every 20 s | 0.291% (0.286 to 0.291) | Three alternating runs |
| Visit only changed links, and run services only when they have work (`e8dd5b7`) | 0.274% (0.266 to 0.274) | The same. The link scan had been a tenth of the profile; the two changes were not timed apart |
| Period of 750 ms, no settlement in the run (`c8e0f9e`) | 0.112 to 0.144% | Six runs with different faults |

I expected more than 6% from the first change. The period and settlement's cost
([settlement-cost.md](settlement-cost.md)) mattered far more than any code on the path.

Not built:

- **Reading the socket once per tick** would cut the cost per datagram to about 21 µs, but adds half a
  tick to every hop of a setpoint and of an epoch. A second socket for setpoints would spare the first.
  The target was met without it.
- **`recvmmsg`** saves one system call per wake-up, since most wake-ups find one datagram.

## Later growth in traffic

Two exact-capacity lanes and larger settlement checkpoints raised the median site's traffic. These are
three alternating runs per commit of `scripts/benchmark results capacity` at 4,000 sites.

| Commit | Traffic sent, median of the sites |
|---|---|
| `5d3c618` | 4.40 to 4.43 kB/s |
| `7992699` | 4.71 to 4.77 kB/s |

The p99 response time was unchanged at 0.38 to 0.41 s.

## Toward 0.1% of a core

The gather without a commit ([gather-repair.md](gather-repair.md)) was timed by itself, apart from the entry sites of 2.4% more of
the fleet. These are medians of 4,000 sites with a reversal every 2 s, in three alternating runs per commit, built without LTO.

| Commit | CPU per site (% of a core) | Traffic sent (kB/s) | Datagrams per run |
|---|---|---|---|
| `92f21b5`, with the commit | 0.197 to 0.203 | 4.05 to 4.11 | 2.21 to 2.25 million |
| `567ccdd` | 0.165 to 0.171 | 2.28 | 1.49 million |

With signed leases and the mean's mixing added, and a setpoint every 10 s, the simulator gives 12.5 datagrams and 2.48 kB a second.

`strace` of one of 300 real sites that were balancing showed 43 wake-ups a second: 17 for datagrams, and 26 for 17 Modbus exchanges.
`perf` showed a flat profile of about 55 µs per wake-up on a loaded host, half of it in the kernel; no function of the site took
more than 2%. The roofline is therefore the count of wake-ups: 12.5 datagrams cost 0.07% of a core, and 0.1% leaves about three
Modbus exchanges a second. None of the following was built:

| Option | Estimated gain | Price |
|---|---|---|
| A period of 1 s | 3 wake-ups a second | Slower recovery |
| A second socket for epoch frames, read once for all offers | 4 a second | Steering by a BPF program, and kernel timestamps for the round trips |
| No acknowledgement of a report | 1.3 a second | Each lost report waits for the parent's poll |
| Setpoints only to the two neighbors that were served first last time | 2 of 6 datagrams in the flood's burst | Slow floods after a fault, which is when they matter |
| No announcement to neighbors nearer to the initiator | 0.3 kB/s | A retransmission per hop after a partition |

## Absolute deadlines

`epoll_wait` rounds its timeout to 1 ms from the previous wake-up. Once battery writes had timers of their own, which depend on the
charge level, they moved the times of datagrams by a fraction of that, and the side channel test found no two equal runs. A node now
waits on a `timerfd` with an absolute time, and the test demands equal traffic. The cost is one system call when the deadline changes;
it was not timed.

## Address randomization

Since the profile is flat, I tried what changes the cost of every instruction. Each row is one run of 4,000 processes with 13
reversals, one every 1.28 s. The CPU figure is the main thread's.

| Option | CPU (% of a core) | Mean response (ms) |
|---|---|---|
| None | 0.149 | 237 |
| **No address randomization** | 0.131 | 225 |
| A static executable at a fixed address, with one code generation unit | 0.129 | 217 |
| The same, with its code in huge pages | 0.131 | 220 |
| Relays and batteries on 8 cores of their own | 0.147 | 249 |
| The same, with each site pinned to a core | 0.174 | 290 |
| `SCHED_FIFO` for everything, which needs root | 0.187 | 211 |

I had expected huge pages to win. Equal addresses presumably let a core's branch predictor serve all of its 125 sites. That removes a
cost of the test rig, which a site on its own machine does not pay, so only dense scenario runs disable randomization. Comparisons with
the first release run both under `setarch -R`.

## Threads

10,000 sites with four threads each exceed Linux's default of 32,768 process ids, so the control thread now exists only during a request.
Starts of 10,000 sites still failed on a contended host, presumably because each site also had a thread waiting for its state file's
`fsync`. The first release failed one of three starts there, and had a p99 of 0.51 and 1.25 s in the others.

## System calls per site, and the demo's size

`strace` of four of 24 real sites for 12 s, per site and second:

| Workload | Wake-ups | Datagrams received, sent | Reads of an empty socket | Modbus segments sent | Timer settings |
|---|---|---|---|---|---|
| A constant command, equal charge levels | 65 | 14, 15 | 11 | 36 | 21 |
| A reversal every 2 s, equal charge levels | 73 | 17, 17 | 14 | 39 | 23 |
| A reversal every 2 s, the default levels | 43 | 17, 17 | 15 | 18 | 17 |

All three cover the first 20 s, in which the sites' curves still move. An epoch costs 9 datagrams each way, and a setpoint 6, with about 15 wake-ups.
**Modbus causes half or more of the wake-ups.** While its curve ramps, a site writes up to every 50 ms, and each write takes three: its timer, the response
with [the scale factor](battery-driver.md#the-scale-factor-before-each-write), and the acknowledgement. That read prevents a write beyond the rating,
so it stays. The reads of an empty socket are 7 to 11% of the system calls, and all of `recvfrom` was 1.6% of the machine's time in a start-up, so they stay too.

No cost was removed, so the demo became smaller. With 125 sites per core, release 0.3.0 had a p99 of 0.31 to 0.37 s for 4,000 sites, and P1 now allows
a calm setpoint 0.3 s. 500 sites on 4 cores took up to 0.22 s in 3 setpoints, and 250 sites up to 0.19 s in 7, with P1 to P3 held.
The default is now 64 sites per core. It has not been run on 32 idle cores.

## Why a machine does not serve more sites

**No large cost was removed.** All runs here have balanced sites on 4 cores of a virtual machine whose other cores were saturated, and are single runs.
Equal runs differ by about 5% in CPU time and 10 ms in the mean response.

With 750 sites and a reversal every 2 s, the cores are half busy. The sites take 75% of that, the network emulator 15%, the batteries 6% and settlement 3%.
A site's main thread, by `perf` with call graphs:

| Part | Share |
|---|---|
| Sleeping and waking: `epoll_wait`, the timer, the clock | About 20% |
| The battery driver, half of it in the kernel's TCP send | 20% |
| Epochs, without signatures | About 13% |
| Sending and receiving datagrams, in the kernel | 12% |
| Encryption, frames and links | About 12% |
| Signatures: two leases a second, and the setpoints | 8% |
| The controller | 5% |

The load comes in bursts. Per site, with the rig, the renewal of the revert timers takes 0.3 ms, and the epoch that follows it 0.7 ms. A setpoint takes about 1 ms more.
One that meets both needs 2 ms per site within P1's 0.3 s, **so 150 sites per core are the limit even with perfect scheduling**, and 6,000 sites on 32 cores are 188.
At 125 sites per core, the responses have two modes: 0.18 to 0.22 s, and 0.26 to 0.31 s with an overshoot of 4 to 9% when late pulses meet an epoch.

| Option | CPU per site (%) | Mean response (ms) | Verdict |
|---|---|---|---|
| None, 500 sites, a reversal every 1.27 s | 0.218, 0.225 | 218, 223 | The second run of this and the next row has the batteries' tick |
| No read of the scale factor before a write | 0.187, 0.198 | 184, 186 | Not adopted. The machine is also 13 to 27% less busy |
| The batteries answer once per 0.5 ms, so that no sender wakes them | +3 to +6% | +2 to +5 | No gain |
| A scheduler slice of 0.1 ms for the sites, to approach first-come order | 0.218, 0.216 against 0.230, 0.227 | 214, 219 against 220, 219 | Within the noise, and it doubled the emulator's timing error |
| The 1,181 functions of a profile linked next to each other, 750 sites | 0.154 against 0.164 | | Not worth a list of symbols that each change outdates |
| The poll at a pulse's end only at every eighth step | Not timed | | Adopted. It removes one of about three polls per reversal |

SunSpec declares `WSet_SF` static, so a conforming device needs no read, and `fixed_scale` omits it. It stays the default because a device that changes the factor would
otherwise get ten times its power for one write. That read is the largest cost that a decision, and no redesign, would remove.

The [new pulses](overdrive.md#a-deadbeat-step-from-the-times-of-the-writes) and [copies](setpoint-flood.md#a-copy-on-request) lowered the mean response at 500 sites from 229 and 247 ms to 220 and 219 ms.
They raised the CPU time from 0.210 and 0.213% to 0.230 and 0.227%, and the datagrams by 4 to 8%, before the polls were thinned.

### Open

- About 4 of an epoch's 5 offers wake a site that can do nothing until the last one. A second socket for them, read once, would save an estimated 10%. It needs
  kernel timestamps, the same deferral in the simulator, and adds some milliseconds to every epoch, so it must be judged under faults.
- A renewal with an unchanged power could write only the timer, in one exchange instead of two. Commissioning would have to prove that this restarts the timer, and
  sites would have to leave their power unchanged more often than they do.

## What a site needs at least

**No large cost was removed, and the aim of 0.25% under churn is missed.** The machine had half of its time stolen, so I counted events instead of timing them.

Datagrams that a site sends per second, by `traffic_by_frame`. The calm run has 4,000 simulated sites and a reversal every 3 s. The other has 1,000, one every 2 s, and a crash every 5 s.
Both omit the replies to the gateways' probes, which do not grow with the fleet.

| Cause | Calm | Churn | The least for this protocol |
|---|---|---|---|
| Offers | 12.0 | 12.0 | 12: one per link and epoch carries the mask and tests the link |
| Sums and their acknowledgements | 4.3 | 4.4 | 4 |
| Repeated epoch frames, other requests, and the replies | 2.5 | 3.1 | 0.7: one request and reply per loss. Three overlap, so that a second loss costs 22 ms |
| Setpoints and their acknowledgements | 2.3 | 3.5 | 2 and 3: one per link, which also tests it |
| Censuses | 1.1 | 2.8 | 0.1 and 0.2, if all but the replies shared the offers' datagrams |
| **Total** | **22.2** | **25.8** | **19 and 20** |

A write takes two Modbus round trips and three wake-ups. There are two a second for the revert timer, and a setpoint has two on a punctual host and up to four on a busy one.
By `perf` on 450 real sites without link-time optimization, sleeping and waking is 22% of a site's main thread, UDP 15%, TCP 10% and signatures 8%. The runner and the batteries' models are below 2%.

So the count is within a fifth to a third of the protocol's least, and that least is set by the period.

| Option | Result | Verdict |
|---|---|---|
| **A period of 1,000 ms** | 27% fewer bytes. With 1,000 simulated sites and a mass fault every 13 s, seeds 71 to 73: a p99 of 2.27 to 2.41 s instead of 2.36 to 2.91 s, and 95.2% of the time within tolerance instead of 96.0% | Recommended for shared hosts. The default stays, because single crashes were not in these runs |
| Two pulses instead of three | 6,000 sites on 32 quiet cores, three runs each, alternately: p50 0.28 to 0.29 s against 0.28 to 0.30 s, largest overshoot 5.4 to 5.6% against 5.8 to 6.5%, CPU 0.19 to 0.20% for both | Within the noise. `MAX_PULSE_COUNT` stays 3 |
| One decompression of the signer's key instead of two | It was 1.3% of the main thread's samples | Adopted |
| The replicas' write at 0.5 to 2.5 s after the header, by site | It was half of the ledger's 1.2 ms per site at an interval's end, all at one instant. Not timed | Adopted, and later [reverted](reading-replicas.md#spread-writes-reverted). It widens the time in which a lost disk and a crash of all neighbors lose a reading, from 0.5 s to about 0.8 s with six neighbors |
| A setpoint only toward later neighbors, and no prompt acknowledgement | Up to half of the flood's datagrams, by calculation | Not built. A setpoint would no longer test the links, so a loss just before it would be summed up to 0.4 s later |
| A census that follows the epoch's wave | 3 to 7% of the datagrams, by calculation | Not built |
| No read of the scale factor below a tenth of the rating | Half of the Modbus round trips | Not built. A change by two decades would exceed the rating for one write |

All six runs of 6,000 sites broke `calm_tolerance`, mostly by an overshoot of 1.5 to 2% at 0.30 s, and were up after 14 to 19 s. A profile of a start-up was as flat as before:
the key exchanges are the largest part besides the steady cost, at about 6%.

### At 100,000 sites

The median error of the calm setpoints, as a share of the step. The tolerance is 0.5%.

| Hosts, by their stolen time | Count | Late at 0.3 s | 0.4 s | 0.5 s | 0.6 s | Overshoot at 0.5 s |
|---|---|---|---|---|---|---|
| Below 10% | 91 | 0.61% | 0.10% | 0.03% | 0.02% | 0.01% |
| 10 to 30% | 81 | 3.01% | 0.59% | 0.24% | 0.10% | 0.02% |
| Above 30% | 20 | 3.57% | 1.37% | 0.65% | 0.28% | 0.01% |

I had expected late pulses, and repetitions that flood the slow hosts. Both were wrong: the *first* writes are late, and the slow hosts received fewer datagrams than the
others. The exception was the saturated host, with 6,500 per site against 3,500 to 4,000 on those with as much stolen time.
