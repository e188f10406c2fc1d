# A site that restarted behind a slow downlink caused 12% above the command

**Found** by a model tester (dispatch).

**Cause.** A new link assumes equal delays in both directions, and nothing can show otherwise. The site therefore ramped half of the delay after
the others without knowing. Its own slew limit would not have sufficed: the others' offers move the clearing point, and with it this site's power.

**Fix.** The error is at most half of the path's round trip, which announcements already carry. If that round trip exceeds the stated latency, or
the site's links are slower than mobile ones, the site takes it as its ramp delay. Then:

1. A new lane sums the squared ramp delays, and limits every site's slew budget.
2. A returning site is out of service first, so that it does not bring the curve of its own island.
3. Its outer knot against the command follows the slew limit too.

| Six sites, 600 kW, a delay of 0.9 s | Largest excess |
|---|---|
| Only the site's own budget | 51 kW, until 16 s |
| With 1 and 3 | 61 kW, until 6.5 s |
| With all three, and the fleet's delay counted 3 times | 11 kW |
| Counted 6 times | Within the tolerance |

**Test.** `site_that_restarts_behind_a_slow_downlink_leaves_the_power_in_the_range`.

**Cost.** 4 bytes per sum and per announcement. A small fleet with such a site needs minutes to reach its balancing power.

**Open.** A delay of 50 to 250 ms is as long as an ordinary path of a larger mesh. Allowing for it everywhere would cut the budget of the reference
fleet to a third (reasoned), and miss the balance deadline. `known_issue_site_that_restarts_behind_a_slightly_slow_downlink` shows it.
If half of the sites restart behind one delay, the latency covers it, so they skip step 2 and their return can exceed the command for seconds.

**Changed test.** The privacy audit's hostile neighbor claims ever older epochs, so its target now left service and mixed no input, and the control failed.
It now states the largest latency and skips instances without capacity, which keeps the target's input in reach. The pass criteria are unchanged.
