# The reservation for lost sites was too large, and too small

**Found** by a model that reran `devices/limits_cancel_shutdown_drain.py`: 3.5 of 4.2 MW when a drained site exits. The author of
[the reservation](power-3-both-sides-deliver.md) had also reasoned that a new setpoint which reaches both sides of a split can exceed it.

**Cause.** The lost sites' share of the sites stood in for their share of any later command. A drained site has none, and an island that is
above the mean has a larger one of a discharge. The lane was also summed for whichever setpoint each site held, and divided by a third.

**Fix.** An announcement names the command for which its epoch sums the lost sites' power, and two more lanes sum the ends of their curve. Curves
do not decrease, so that power changes at most as much as the command. `crates/dispatch/src/reservation.rs` has the bound. The exact power
would need all seven knots of two curves in each announcement.

Another model found a third symptom: in about one of ten runs, an island's return over mobile links left the fleet 28 to 62% short for 2 s. Sites that
had yet to get the proof for the newest lease counted as lost. With the new lanes 2 of 48 runs were still 1.3 and 3.6% short. Such a site now subtracts the
power that this lease assigns to it if it counts it. Another change redrew the losses at the same time, so those two runs could not be repeated.

**Tests.** `balancing_island_returns_over_mobile_links_within_the_tolerance`, `exit_of_a_drained_site_moves_no_power` and `setpoint_that_reaches_both_sides_of_a_split_is_delivered_only_once`.

**Cost.** 8 bytes per sum and 14 per announcement. After a loss, a rise of the command by up to the lost sites' rating waits for their lease's end.
