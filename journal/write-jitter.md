# Late writes in a small fleet

## Problem

Three tests of real processes failed now and then, each with power just over 1% above its command. The virtual machine's cores woke late: a thread that
sleeps for 5 ms on each of six cores was 5 ms late 7 times a second, 20 ms late every 2 s, and 50 ms late about once a minute. Idle cores were worse than busy ones.

| Test | Cause |
|---|---|
| 12 sites balance under 1 MW | The slew budget lets each site ramp at 370 kW/s, in steps of 18 kW. The tolerance is 10 kW, so one site that is 40 ms late exceeds it |
| The same fleet resumes after a reboot | Its unchanged command is a step with overdrive. Each millisecond by which the pulses end late adds 0.5%, and the range of the commands binds from 3 s after the fault |
| One of six devices needs 0.3 s between requests | It wrote its ramps 1.7 s early instead of 0.9 s. The commissioned delay includes the wait for a write, and the lead added that again. It also extrapolated that far |

## The ramp

No law keeps both promises on such a host. The flows of this fleet are 6 MW each way, and a tight balance deadline needs them within about 12 s. Half of one side that is 40 ms late
then costs a whole tolerance. The command comes before balancing, so the question was when to give way.

The *cap* limits a site's change to its budget per 100 ms, but never to less than at a command of zero: 77 kW/s in this fleet. The table gives the simulated balance time
of 36 default scenarios with 6 to 24 sites and 0.5 to 8 MW, beside that without a cap.

| The cap applies | Balance time | Verdict |
|---|---|---|
| Always | Up to 15 s longer; one more misses its deadline | It costs the deadline on hosts that do not need it |
| Except to a punctual site that would miss the deadline | Up to 3 s longer; the same miss | `batteries_too_fast_for_the_slew_limit_still_balance` fails. Real sites still ramped at up to 280 kW/s until their first late write |
| **For 60 s after one of the site's writes was 2 to 350 ms late** | Unchanged, since simulated hosts are punctual | In use. On a busy host, the first row's cost applies |

Short delays are hundreds of times as frequent as long ones, so a site has seen one after 1 to 3 s of ramping. Until then it is unprotected.

| Not built | Why |
|---|---|
| Report the lateness in the lane of the ramp delay | That lowers the rate at a command of zero too, and in fleets of thousands |
| Keep all processes of a test on one core, so that they stall together | It hides the jitter instead of tolerating it |

Limiting the change between two curves without a lease was built and removed. It was meant for the second after a restart, in which single sites move at 500 kW/s. But those curves are
made before the setpoint arrives, from a first mean that omits most sites and was 3 points off. That remains, so the test of the reboot keeps its equal charge levels.

## Overdrive and the lead

A restarted site makes its first step without overdrive, which takes 0.15 s longer. The first setpoint of a new fleet keeps it, because a changed command has 10 s.

The lead is now the larger of the delay and half of the write interval.

## Stalls that the runner missed

Its one probe saw only stalls of the core on which it slept, and only the rules on a fault's cost used them, although the promises treat a recorded stall like an injected one. A run with the cap was
11 kW over after an error that had grown for 90 ms, and had no record of that. Each core now has a probe with the same threshold of 50 ms. The stalls of single cores have a file of their own, because
counting all sites as lost for 10 s after each would void the rules on a fault's cost on 32 cores. Those rules still judge them.

The options were compared on the traces of 24 runs during the host's worst period, with up to 14 stalls per run and a 99th percentile of the emulator's timing error of up to 280 ms.

| A recorded stall excuses | Runs that fail |
|---|---|
| `no_swing`, for five times its duration | 6 |
| **For 3 s: `no_swing`, the status's delivered power, and the start of an excursion that then meets its deadline** | 1 |

That is less than an injected pause excuses. But a host that stalls every few seconds leaves these checks few samples. The remaining run was 1.8% short for 0.1 s, 0.3 s before a recorded stall.

## Results

Runs of the tests' scenarios, six to nine at a time on six cores of a contended host. The builds ran one after the other, under a load that varied.

| Scenario | Before: runs that fail, largest excess | After |
|---|---|---|
| One-way link faults while 12 sites balance | 3 of 12, 19 kW | 0 of 12, 2.4 kW |
| Restart and reboot of every node, with unequal levels | 8 of 12, 76 kW | 0 of 12, 9.6 kW |
| The paced device: largest error from 2 s after its first write | 1 of 16, 1,023 kW | 0 of 32, 998 kW |

The paced device's median of those errors fell from 513 to 71 kW, against a tolerance of 55 kW. Its later runs shared their cores with 14 other fleets, and three errors above 300 kW are not traced. In three runs the device then timed out once, which the test would not accept.
It still absorbs the others' balancing near saturation, and holds each setpoint for 1.7 s. On a busy host the drains are slower too: the test of the rolling upgrade took 438 s instead of 280 s.

In one of the repetitions, a battery that was to stop with its site still delivered 0.2 s later. The runner had applied the battery's fault only after the killed process had exited. It now does so first.
That cause was read in the code; the run left no trace.
