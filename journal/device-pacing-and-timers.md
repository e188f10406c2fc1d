# Pauses between requests, and revert timers that are not exact

## Problem

Vendors' manuals and integrators' reports give 0.3 to 1 s between Modbus requests, and warn that cyclic writes of settings
wear the flash. SunSpec's timers count whole seconds, may be off by 2 s, and are certified to restart only at a write of the
timeout. On models of such devices, with six real sites:

| Device | 0.3.0 | Now |
|---|---|---|
| Drops a request within 0.3 s of the last answered one | Never in service | In service without any setting, at 2.8 requests/s |
| The same with 1 s | Never in service | In service, at 0.9 requests/s |
| Timer on a free-running 1 Hz tick, 8 MW commanded | -3.0 to 9.7 MW; commissioning failed after 310 s | 7.995 to 8.005 MW; commissioning reports an error of -1 to 0 s |
| Only a write of the timeout restarts the timer; the site is killed | 1.9 MW still flowed after 15 s | 0 W |

No physical device was used.

## The pause

| Option | Verdict |
|---|---|
| Only a key in the device file | The owner sees "does not answer" and has no hint. It exists, but is not enough |
| Raise the pause step by step | Up to 17 timeouts before a device with 1 s works (computed) |
| **Go to the longest pause, then shorten it until a request is dropped** | Three timeouts, and the device works from then on. The descent also undoes a false alarm |

A stalled host also causes timeouts, and a false pause would slow a whole fleet. So a drop counts only if it is the first
request after an answer, and any close request that succeeds, or any late response, clears the count. With 20% of busy
responses, or a stall of 0.4 s every 3 s, the pause stays at zero.

What failed:

- A trial that was dropped repeated its whole batch. At 1.1 s that took 14 requests and lost a reading. Only the request is repeated now.
- The limits for a reading were constants: 2 s in the driver, 2.4 s in the controller, 3 s in settlement. Each now adds two request cycles.
- A setpoint first waited for the end of the poll, up to six pauses. A large change now interrupts a poll once. An unlimited
  number of interruptions starved the polls, so only 0 W has no limit.
- A batch that waited between two requests survived a pause of the process, and would have written an old power afterward.

## Which writes repeat

Leaving out every unchanged constant would break stored files for devices that need mode and power in one request, or that take a constant
as a command. Repeating every timer would wear out devices that keep it in flash. SunSpec defines both for its own points, so the rule
applies to those, and plain addresses are written as listed. `WSet` and the timeout are not adjacent, and the points between
them may be unimplemented, so the timer costs a request. It follows the setpoint in the same segment, so the power is not delayed.

## Measuring the timer

Each trial bounds the expiry between the last sample with power and the first without. My first estimate was the hull of those bounds. Behind a
register with a refresh of 1 s it would give an exact timer an error of over 1 s each way. Only what a trial *proves* counts now, with
more trials for slower registers. A narrow window for a timer that is late by a constant time was also dropped: four trials cannot tell it from
one that is checked on a short tick.

Of 400 field inverters with each of four timers, every one that refreshes within 1.5 s gets bounds that hold its true error, except where the
register refreshes in step with the tick. The samples then equal those of an exact timer. Reading `WSetRvrtRem`, or the energy after the last write, would
resolve that; the first is optional and the second too coarse in small devices.

## The default of 3 s

It had to wait for a takeover that follows the sites' timeouts. With the earlier one, which assumed 1 s, crashes among six uncommissioned sites peaked at 259% of the
command instead of 113%. With the new one, exact timers of 2 s and of 3 s peak at 145% and 152% there, and below 101% with 50 and 300 sites. Of 80 random seeds
with field inverters, whose slow class is not measured, 7 fail with either default.

The survivors take an unmeasured timer for exact. Being short for its whole window of 1 to 5 s would cost every uncommissioned fleet seconds at each crash.

## After a crash

`ExecStopPost` wrote 0 W at once, while the survivors wait for the timer. Waiting there and then writing would correct late timers, but delays
the restart, whose first write does the same. It now writes only to a device with a long timeout, so that a crash equals the scenario runner's `kill`.
