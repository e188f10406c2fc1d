# Requests of the battery driver

## Transport faults

The first release closed its connection on any busy or missing response, so 3% of busy responses put a fleet
64% off, and a device that loses the requests of a connection's first second never entered service. It also
dropped a setpoint after 0.5 s, and read `WSet_SF` once per connection.

The driver now sends batches. A busy request is repeated by itself. A batch that times out is built again from
the newest setpoint on the same connection, and late responses are recognized by their transaction id. The
connection closes after 3 s without a complete batch, which bounds how old a retransmitted setpoint can be.

- My first timeout doubled without a bound: 1 s, 2 s, close. A device that lost 1.2 s of requests never got
  a third attempt, and reconnected forever. The timeout now stops at 1 s, and a connection has 6 s for its
  first response, since it has written nothing yet.
- A write does not interrupt a poll. At 0.3 s per response, a cycle of scale factor, write and three reads
  takes 1.5 s, and one interruption would make it 2.1 s, close to the controller's 2.4 s limit for a reading.
  The watchdog grows to nine response times instead.
- A refused read splits at its widest gap. If that separates a value from its scale factor, a poll in which the
  factor changed is repeated.

## The scale factor before each write

A device that changed `WSet_SF` on an open connection got 10 MW on a 1 MW rating.

| Option | Writes past a rating | Cost |
|---|---|---|
| Read it with each poll (not built) | For up to 1 s | None |
| Read it in the write's segment, and correct at once (not built) | One write | None |
| The same, but only below a tenth of the rating (not built) | One write, if it changes by two decades | A round trip for large powers |
| **Read it, then write** | Only if it changes within that round trip | A round trip per nonzero write |

The benchmark example `driver` writes every 375 ms. These are means of 20 concurrent processes per variant on
a loaded 32-core machine, in three runs. They include the loop's own timer.

| Variant | Wake-ups in 20 s | CPU, % of a core | Time until the acknowledgement, ms |
|---|---|---|---|
| `fixed_scale = true` | 118 | 0.079, 0.058, 0.074 | 0.50, 0.29, 0.46 |
| Read, then write | 174 | 0.095, 0.067, 0.091 | 0.71, 0.47, 0.64 |

From that I expected 1 to 2 ms on 4,000 processes, and was wrong. Alternating runs of 30 s of reversals on a quiet
32-core machine compare the whole new driver with the old one:

| Commit | p50 response, s | p99 response, s | Median CPU per site, % | PSS, MiB |
|---|---|---|---|---|
| Old (18895ae) | 0.36, 0.36, 0.36 | 0.40, 0.38, 0.39 | 0.165, 0.157, 0.157 | 1.23 |
| New (f1974a7) | 0.38, 0.38, 0.38 | 0.41, 0.42, 0.41 | 0.177, 0.185, 0.175 | 1.28 |

The likely cause is that all sites wake in one burst at idle priority, so the second wake-up waits behind the
flood. I did not isolate it with `fixed_scale` on 4,000 processes. A site with its own machine pays one round trip
on its local network. I kept the read, because the faster options all write a wrong power under default settings.
A device file can turn it off.

No write without a fresh read is strictly safe: only a register value of 0 is within the rating at every scale factor.
`WSetPct` has a scale factor too. Nor is an unchanged renewal safe, because a device that rescales the value it holds
would multiply the repeated one.

One strictly safe option was [timed and kept](overdrive.md#the-cost-of-the-writes): send the read before forwarding
the setpoint's datagrams, so that its response is there before the site sleeps. It may delay each hop of the flood.

## Pipelining

These measurements are of the first release's driver. The batches above keep its choice.

### Problem

A site's budget is 0.2% of a core. The first driver (05609ff) sent one request at a time: two writes
and two reads a second. One run of the `driver` benchmark gave 0.10% of a core, against 0.022% for
the bare 2 Hz loop. I assumed that the four wake-ups for the responses were the cost.

### Options

1. **Defer** the response to a write that no poll follows: deregister the socket, and read the
   response at the next call.
2. **Pipeline** the write and both reads in one TCP segment. Some devices handle one request at a
   time, so the driver first tests this with reads only, and falls back.
3. One read per poll. Not built: from `713.SoC` to `701.TotWh_SF` is 126 registers in the best model
   order, one more than a read allows. It needs cached scale factors and a favorable layout, which
   would tune the driver to our own simulator.

### Measurements

Single processes were useless on the shared machine: the unchanged driver gave 0.037 to 0.066%, and
the order of the variants changed from run to run. The first figure of 0.10% did not recur. The
table shows the mean of 40 processes per variant, all 160 running at once, in three runs. The unit
is percent of a core, and the standard error is below 0.001.

| Variant | Wake-ups in 20 s | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| Bare loop | 40 | 0.0173 | 0.0171 | 0.0156 |
| One request at a time | 127 | 0.0444 | 0.0508 | 0.0485 |
| Defer | 107 | 0.0443 | 0.0497 | 0.0499 |
| Pipeline | 88 | 0.0363 | 0.0407 | 0.0409 |
| Both (954ae1e) | 68 | 0.0356 | 0.0413 | 0.0410 |

The assumption was wrong. Removing a wake-up gained nothing measurable; removing two sends with
their wake-ups gained 0.008 to 0.010. A likely reason is that a loopback response arrives while the
caches are still warm. A real device answers later, so deferring might gain more there; I did not
measure that.

### Choice

Pipelining alone (76665c2). It removes about 30% of the driver's own cost and half of the segments
that the battery simulator handles. It costs a device without pipelining one reconnect at start-up.
Deferring was removed: it added a state, and a read before the write on the setpoint's critical path.

## Detailed rules

| Situation | Behavior |
|---|---|
| Setpoint | The driver reads the scale factor, limits the power to the device's ratings and live limits, rounds toward zero and writes. The newest setpoint waits until it is written. |
| Polling | About once a second, in the segment of a write if the device allows pipelining. Limits and settings are read every few seconds. |
| Busy response, lost request | The request is repeated. After 2 s and two request cycles without a reading the battery leaves service, and after 3 s without progress the driver reconnects. A response must take under 1 s. A pause of the site's own process does not time out a poll. |
| Refused read | A refused range is split at its widest gap, down to single points, and joined again when the device recovers. After any other exception the read is repeated once. A limit or fault that cannot be read keeps its last value, also across connections. |
| Failed connection | The driver resolves the host name again, so a device may get another address. It uses the address that has last worked if the name has it, and otherwise the first. Until an address has worked, it tries each in turn after five failures. |
| Incomplete SunSpec models | If the chain has no end model or lacks a needed model, the driver keeps reading its end, and reconnects when that changes. |
| Charge level up to 5 points beyond 0 to 100% | It counts as empty or full. |
| Power register narrower than the rating | The site stays within 85% of its range and warns, until the device has been seen to fit that scale factor to the power. The enrolled rating applies if the device reports none. A range of at most 10% of the rating is first tested with 125% of it, or 5% of the rating, until a reading wraps, and again every 10 minutes. |
| Power register that overflows by its noise | A jump from the last 5% at the setpoint's end of the range to those at the other end is unwrapped. There, the code for "not implemented" repeats the previous power for up to 4 s. |
| Refused write | The battery leaves service, and the cause names the point. A device that repeatedly refuses a power that it has not accepted in between stays out for 4 s to 2 minutes each time. |
| Exit on a signal or an error | The site writes 0 W. After a panic it acts like `site idle --after-crash`. |

A scale factor that changes between its read and the write applies to that one setpoint. Modbus offers
no way to exclude that.

The timeout is the least whole number of seconds, from 2, for which the timer cannot expire within 1 s, two request cycles, or 1.5 times the
measured time between writes. SunSpec lets a timer be off by 2 s, and the site allows for that unless [commissioning](../docs/inverters.md#commissioning) has measured its error.

| A fast device | Timeout | Its power ends after the last write |
|---|---|---|
| Not commissioned, or too slow to be measured | 3 s | 1 to 5 s. The other sites take over at 3 s |
| Exact timer | 2 s | 2 s |
| Timer that counts whole seconds | 2 s | 1 to 2 s |
| Late timer | 2 s | 2 s, and up to its measured error more |

The timeout is rounded up to the register's step, and doubled while the device refuses it. The refused value is tried again after 5 s,
and then ever less often. If the timer may have expired, it is also restarted before the next power is written.

A site sends 8 to 12 requests a second under a steady command. Many inverters need 0.3 to 1 s between requests. If three requests in a
row that closely follow a response are dropped or get exception 6, the driver changes to a pause of 1.1 s, and shortens it for as long as the device
answers. It tries a shorter one again after 30 s, and then ever less often. Commissioning stores the pause that it has found. With that
or with `min_request_interval_ms`, no request comes too early.

A *request cycle* is six responses and pauses. A device with a pause takes one setpoint and one poll per cycle, so it follows a small change
within 2 s at a pause of 0.33 s, and within 7 s at 1.1 s. A change by over a quarter interrupts the poll once, and 0 W always does.

A timer with a SunSpec model is written again after every setpoint, which is the only way to restart it that SunSpec
certifies. A timer at a plain address may be a parameter in flash memory, so `start` writes it only when it differs. If such a timer
needs the write, put it in `setpoint`; put settings that wear the flash in `start`.

A step of `start` without effect is repeated every 5 s. The site detects an automatic power scale by itself if the range at 0 W is at most 10% of the rating; `site commission` does not. Without energy registers, the site integrates its power readings, which omits any time in which it is down.
