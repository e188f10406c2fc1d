# Failure detection, and behavior on overloaded hosts

## Problem

Recovery within 3 s needs a link timeout of a few hundred milliseconds. A saturated host answers later
than that, and every false suspicion, election and retransmission adds to its load.

## Failure detection

A link is down after six unanswered requests and at least 350 ms. At 2% loss each way, six independent
requests all fail with probability 4e-9. Requests are counted as well as timed, so a stall of the
local process does not look like a silent peer. A false suspicion drops one link from one epoch and
excludes no site that has another link.

## What failed

1. **Congestion collapse.** On a machine that was also compiling, the initiator started epochs faster
   than the fleet finished them. Late waves caused elections, and each new term started more epochs.
   The fleet did not recover by itself. Now the initiator stretches its period, up to 3 s, so that about
   three epochs are unfinished at most, and the election margin follows the measured reply timeout.
2. **Seven reply timeouts to notice a crash.** With 80 sites on each of 50 one-core machines, round
   trips rose to 120 to 500 ms during settlement and the reply timeout to its cap of 1 s. Each request
   waited for its own timeout, so detection took 7 s. Five machines lost power 6 s apart, every epoch
   contained a dead committed node, and no epoch finished for about 30 s. Requests now overlap, which
   takes about three reply timeouts.
3. **Idling was the wrong reaction to that.** When the last result expired, all sites went to 0 W,
   although 98% of them were alive and had the setpoint. A result expires so that an island cannot keep
   delivering, and that reason does not apply while epochs keep arriving from a gateway that is linked
   to a majority. Such an announcement now renews the result, for at most 30 s.

In the simulator, which has no processor limit, 80 kills every 6 s recovered in 1.9 to 2.9 s. Only
real, saturated machines showed failures 2 and 3.

## Toward 2 s

Recovery from a kill or a pause takes at most 2.3 s on 4,000 real processes. A dead site's inverter holds
its setpoint until the 2 s revert timer expires. The fleet takes over after about 1.5 s and is then
*above* the command until that timer runs out, so a shorter link timeout cannot improve the figure and
was not pursued. A shorter revert timer would, but SunSpec counts it in whole seconds, and 1 s would
need two or three writes a second and stop batteries whenever a host stalls.

A 50/50 partition during a reversal misses the 3 s target: the median of 14 is 2.37 s and the slowest
3.16 s (`e25de69`; 2.29 and 4.13 s at `cf9a649`). It was not profiled. By design, the epochs in flight never finish, the next one starts up to
750 ms later and waits about 400 ms for the link timeouts, and another one carries its result. The
half that is left is also a deeper mesh, so each of those waves takes longer. A shorter period is the
obvious remedy, at the cost in [cpu-per-site.md](cpu-per-site.md); it was not measured for this case.

## Stalls and the reply timeout

Every datagram that a stall of either process delayed gave a round-trip sample, and each sample could double the
reply timeout. In campaign seed 51523, short pauses raised it from 25 ms to 1 s on a 4 ms link. A site takes over up
to 7.2 reply timeouts after an epoch is due, and a link needs about three more to time out.

Simulated recoveries from 40 faults at 500 sites, as p50 and maximum in s. The stalls are three pauses of 250 ms,
each of a third of the sites, in the 1.5 s before a fault.

| Option | 50/50 | 50/50 after stalls | Two thirds |
|---|---|---|---|
| Before | 1.98, 2.39 | 2.78, 6.35 | 1.95, 2.58 |
| One sample per round trip, and an outlier counts only if it repeats | 1.93, 2.32 | 1.96, 2.39 | 2.03, 2.41 |
| **Also: links tested when an epoch is overdue, a margin from the median link, hastened epochs after 1/8 period, no debounce restart by a term without a result** | 1.79, 2.28 | 1.81, 2.29 | 1.85, 2.38 |

The four changes of the last row were not measured separately.

On 4,000 real processes, each run had 9 faults during reversals in 100 s, and a settlement every 30 s. The time in
brackets is how long the virtual CPUs waited for their host. The last column was not run alternately with the others.

| Run | `d59022d` | `d45ff57`, whose [idling](loss-bursts.md) added a late excursion | `0cb27c7` |
|---|---|---|---|
| 50/50, seed 1 | 3.96, 6.78 (331 s) | 3.90, 6.06 (281 s) | 3.29, 5.58 (1,212 s) |
| 50/50, seed 2 | 2.45, 4.24 (2 s) | 3.61, 4.47 (3 s) | 4.34, 6.29 (1,147 s) |
| Two thirds, seed 3 | 2.78, 4.06 (4 s) | 3.52, 4.08 (4 s) | 2.15, 2.86 (44 s) |

In the second row, the epochs joined with a reply timeout above 200 ms fell from 32,526 (slowest link) to 44 (median
link) between the first two columns. Both 50/50 runs of `0cb27c7` had a starved host, so they show only that such a host
misses the target.

Three alternating runs of each commit followed, with 6 partitions each and no settlement. The table has the slowest
recovery of each run, and the vCPU wait in brackets.

| Fault | `d59022d` | `3a2fefd` |
|---|---|---|
| 50/50 | 4.08 (559 s), 3.96 (24 s), 4.76 (223 s) | 1.92 (21 s), 2.16 (10 s), 2.10 (12 s) |
| Two thirds, 2 per run | 2.63, 2.97, 3.95 | 2.28, 2.49, 2.15 |
| One crash a second | 4.57, 5.22, 4.07 | 4.65, 3.89, 5.17 |

Only the second old 50/50 run had a quiet host. The healthy response time and CPU did not change, and traffic rose by up to 2%.

**A suspected price.** On a host of half the speed, with a settlement among 25 reversals, two of ten runs of
`235e3d5` had a response that was not final within the 2.03 s until the next setpoint. Two runs of `d59022d` had none, with
maxima of 0.54 and 0.50 s. I guessed that the shorter timeouts made an epoch omit sites. The cause was
[the runner's thread priorities](network-emulator.md#the-ledger-threads-priority), which both commits had. Recovery in
`bursts` took 7.04 s there, against 3.69 s at `cf9a649` on a fast host; host and code were not separated.

The full cases on that host gave a p99 response time of 0.60 s, and recoveries of up to 3.05 s after a kill and 4.07 s after a
partition. With the priorities corrected (`e4d77be`), they gave 0.45, 2.16 and 2.36 s. That host was less slow, with 0.17% of a
core per site, so the two are no comparison.
