# One good sample restarted the shortfall timer

Found by a model tester of the dashboard.

## Symptom

A fleet of 21 MW got 60, 80, 100, 70 and 15 MW in turn, 2 s each, and raised no alarm.

## Cause

The alarm needed 10 s of consecutive samples with a shortfall.

## Fix

The shortfalls of commands that were never met also add up over 30 s. Adding every short sample would raise alarms for
the normal transients of a regulation signal, so meeting a command removes its samples.

## Test

`met_command_between_missed_ones_does_not_restart_the_alarm_timer`.

## Cost

The alarm ends while a command is met, so such a signal gives two events per cycle.
