# Pipelining in the battery driver

## Problem

A site's budget is 0.2% of a core. The first driver (05609ff) sent one request at a time: two writes
and two reads a second. One run of the `driver` benchmark gave 0.10% of a core, against 0.022% for
the bare 2 Hz loop. I assumed that the four wake-ups for the responses were the cost.

## Options

1. **Defer** the response to a write that no poll follows: deregister the socket, and read the
   response at the next call.
2. **Pipeline** the write and both reads in one TCP segment. Some devices handle one request at a
   time, so the driver first tests this with reads only, and falls back.
3. One read per poll. Not built: from `713.SoC` to `701.TotWh_SF` is 126 registers in the best model
   order, one more than a read allows. It needs cached scale factors and a favorable layout, which
   would tune the driver to our own simulator.

## Measurements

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

## Choice

Pipelining alone (76665c2). It removes about 30% of the driver's own cost and half of the segments
that the battery simulator handles. It costs a device without pipelining one reconnect at start-up.
Deferring was removed: it added a state, and a read before the write on the setpoint's critical path.
