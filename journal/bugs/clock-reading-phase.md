# The time of a datagram depended on the charge level, by less than a millisecond

## Symptom

The test below found it, after a change to the gateways' log had shifted its timing.
A partitioned site sent its reading replicas 0.25 ms later with an empty
battery.

## Cause

The node read its clocks at whichever wake came first after a second, and some wakes depend on the level. Outside a
round, that reading anchors the settlement timer, in whole milliseconds.

## Fix

The reading has its own timer.

## Test

`sizes_and_times_do_not_show_that_a_restarted_battery_is_empty`.

## Cost

At most one more wake per second.
