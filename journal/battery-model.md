# A closed-form battery model

## Problem

The response time is judged on summed power every 10 ms, with an inverter lag of 50 ms. Stepping
each model at that rate is 40 million updates per simulated second for 400,000 batteries, and it
rounds every setpoint's time to the step, which would bias the headline figure.

## Options

1. Fixed steps. Not built for the product, for those reasons. With a 10 µs step it is the reference
   in `crates/battery/tests/model.rs`.
2. Closed form per model, evaluated at every sample. Exact, but still 40 million evaluations a
   second. Not built.
3. Closed form per model, and superposition for the sum. Every inverter's output is
   `target + residual * exp(-t / 50 ms)`, so the sum has the same form. A change of one model is
   added to the first sample that it affects.

## Choice

Option 3. 400,000 models with two setpoints a second take 47, 77 and 86 ms per simulated second on
one core (three runs of the `bank` benchmark on a loaded machine). A test compares 10,000 samples
with the sum of the individual models, to the rounding of 1 W per model.

The price is that all batteries must share one lag, and that a sample is final only once every model
has been advanced past it, because a revert timer may have expired unobserved. Callers drain samples
once a second, when they need every model's state anyway.

The time at which a battery runs empty has no elementary closed form while the power changes. The
model schedules a check at the time that the segment's peak power would need, which is never late,
and repeats it. That needs no root finder, and costs nothing away from the limits.

## The server

Each port's 247 models are behind one lock, and the clock is read under that lock. Rows of
`batteries.csv` are taken by whichever thread first locks the port after their time, so they are
exact however late the trace thread runs.

Round trips for 4,000 writes within 100 ms, in three runs of the `server` benchmark:

| Threads | Median, ms | p99, ms | Worst maximum, ms |
|---|---|---|---|
| 1 | 1.1, 1.0, 0.82 | 5.1, 2.5, 1.6 | 6.0 |
| 2 | 0.34, 0.35, 0.33 | 0.74, 0.86, 0.73 | 1.5 |
| 4 | 0.21, 0.24, 0.22 | 0.54, 0.66, 0.61 | 1.6 |
| 8 | 0.21, 0.20, 0.20 | 0.56, 0.51, 0.59 | 1.4 |

Four threads suffice for 4,000 devices. The default is at most 8, which leaves room for polls and
for larger fleets.

## Unequal inverters

Superposition needs one common lag, so it ended with `inverters.csv`. Each model still advances in closed form, now
for a ramping input and either order, and the bank evaluates it at each sample until its transient is below 0.01 W
(option 2). I did not time the change by itself.

My first version let a second-order lag overshoot its rating by 3%, which failed the limit check with legal setpoints.
The power is now cut off there, as an inverter's current limit would.
