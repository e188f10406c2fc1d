# The slowest setpoints, by cause

## Problem

The p99 response under faults is 1.7 to 2.7 s on 4,000 real sites, and the goal is 1 s. Runs of the usual workloads have too few mass faults to show why.

## Method

`list_excursions` ran the workloads with a mass fault every 6.5 to 13 s, and printed each hold's window. A script classified every response over 1 s by the fault's time and that window, and I read about twenty.
The fleets of 500 sites had the 48 entry sites per gateway and the one step per period of 4,000, by a temporary patch, and no single crashes. None had a grid meter.

| Responses over 1 s; in parentheses, outside for over 1.6 s | `churn` without gateway faults, 4,000 sites, seeds 301 to 303 | The same, 500 sites, seeds 201 to 208 | `harsh`, 500 sites, seeds 201 to 206 |
|---|---|---|---|
| Setpoints; mass faults | 108; 28 | 496; 128 | 372; 106 |
| Response: p50, p90, p99 (s) | 0.16, 0.73, 2.26 | 0.13, 0.54, 2.31 | 0.13, 0.67, 4.64 |
| A fault during a setpoint's flood | **3 (3)** | **9 (8)** | **11 (8)** |
| A fault at an announcement, or after a write between two renewals, so that its hold's end is uncertain | 3 (0) | 5 (2) | 2 (0) |
| Dead sites do not finish a balancing ramp, which mostly costs 1 to 5% | 2 (0) | 16 (1) | 2 (0) |
| Batches of a wave that overlap | | | 11 (4) |
| Sites of a partition that reach no gateway | | | 4 (1) |
| Flapping links, or single crashes | 1 (0) | | 2 (0) |

The patched fleets overstate the ramps' row, because one site is a larger part of their tolerance.

**The largest class decides the p99, and I found no local change for it.** About one mass fault in ten meets a flood, and costs 2 s. [No message shows](loss-dating.md#a-fault-during-a-setpoints-flood)
which part of the step those sites hold. With ten mass faults per 100 setpoints, a p99 of 1 s therefore needs a [grid meter](metered-holds.md).

## Changes

### Kept: returning sites no longer cut a hold

No audit covers a hold's lanes, so its power is limited to the ratings that the total lacks. In a wave, the sites that return in the same total make up for those ratings. Holds of
about 14 and 4 MW were stated as 5.3 and 0 MW, and the next reversal exceeded the command by the rest. The limit now adds the capacity that has entered service, as far as the basis lacked it.
A lying site gains at most the ratings of the absent ones.

| `harsh`, 500 sites | Before | After |
|---|---|---|
| Seeds 201 to 206, which showed it: the three largest errors of overlapping batches from this cause | 38, 18, 10% | 4, 1, under 1% |
| Outside: p99 (s); setpoints over 1.6 s; sum (s) | 3.76; 13; 115.3 | 3.36; 11; 110.9 |
| The same on the fresh seeds 211 to 216 | 4.66; 26; 152.1 | 4.66; 26; 150.7 |
| 200 random fault runs from seed 88001000 | | The same verdicts |

So it removes a wrong answer, and does not move the p99. `sites_that_return_during_a_loss_do_not_hide_its_balancing_flow` is beyond the command for 0.88 s without it.

### Rejected: no immediate switch after a single crash

At 4,000 sites, a crash is mostly followed by a switch between two renewals. All sites then write, so a mass fault in the next 0.3 s has an uncertain end, which happened in 2 of the 28.
I deferred that switch to the hold's end if the site's share of a step was under half of the tolerance. With 2,000 sites on the fresh seeds 501 and 502, the switches between renewals fell from 7 to 1.
But 3 of 46 responses exceeded 1 s instead of 1, and the time outside rose from 9.4 to 12.0 s. That is not traced.

### Not built

| Option | Why |
|---|---|
| An unanswered offer dates a loss, like a request | It narrows the window by at most 60 ms, for about one fault in 200. Computed |
| A cut-off site's lease ends one timeout after its last setpoint | The lost sites would still stop over the 0.1 s of the flood, which leaves the tolerance. Reasoned |

## Mobile links

Three runs of `mobile` with 500 sites and a fault every 13 s had 37 of 135 setpoints outside for over 1.6 s: 15 in waves, 6 in partitions, 3 with flapping links, and 13 at other losses.
In one wave no epoch finished for 10 s. A single crash is dated only to 1.2 to 1.7 s, and is summed after its inverter may have reverted. [The causes](mobile-links.md) are known, and nothing was changed.
