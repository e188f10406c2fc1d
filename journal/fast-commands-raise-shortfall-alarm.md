# Setpoints every 0.3 s raise the shortfall alarm

**Found by** a model tester of the status fixes.

**Symptom.** Large random setpoints every 0.3 s raise the alarm in a healthy fleet. Periods of 1 s do not.

**Cause.** Every round then sums readings of different commands, so none meets any command for 10 s. Readings have no time tags.

**Fix.** None; the bug is open. Restarting the timer whenever the power moves between two commands was tried. It hid a fleet
that delivered 10 of 39 MW, and a hidden shortfall is worse. The mean error does not separate the cases either, because
it is 0 for any share of a zero-mean command.

**Test.** `fast_commands_raise_no_alarm_in_a_healthy_fleet` is expected to fail. `fast_commands_do_not_hide_a_fleet_that_falls_short` passes.
