# Setpoints every 0.3 s raise the shortfall alarm

**Found by** a model tester of the status fixes.

**Symptom.** Large random setpoints every 0.3 s raise the alarm in a healthy fleet. Periods of 1 s do not.

**Cause.** Every round then sums readings of different commands, so none meets any command for 10 s. Readings have no time tags.

**Fix.** None; the bug is open. Restarting the timer whenever the power moves between two commands was tried. It hid a fleet
that delivered 10 of 39 MW, and a hidden shortfall is worse. The mean error does not separate the cases either, because
it is 0 for any share of a zero-mean command.

**Why the gateway cannot decide.** Let the command alternate between 2 and 38 MW every 0.3 s. In a healthy fleet, half the sites' readings are
0.3 s old and half 0.6 s, so every round sums 20 MW. A fleet that is stuck at 20 MW has the same metered and gross power, and misses every command
by 18 MW. Only a lane with each site's deviation from its own assignment would separate them. Status marks such rounds with `is_settling`.

**Test.** `fast_commands_raise_no_alarm_in_a_healthy_fleet` is expected to fail. `fast_commands_do_not_hide_a_fleet_that_falls_short` passes.
