# Classes of failures with ideal inverters

**Found** by a model in the simulator. It traced the 15 failures of seeds 700000 to 700999, and three of 8000 to 8099.

| Class | Seeds | State |
|---|---|---|
| A site's lease ends before the first result of a new term, whose regular ramp replaces its power 2 s too late | 700302 | Fixed: that site interrupts the result. `site_whose_lease_ends_before_the_first_result_of_a_new_term_is_covered_at_once` |
| A switch or a ramp moves megawatts, and the sites' disagreement about its time exceeds the tolerance | 700072, 700266, 8088 | [Partly fixed](quick-switch-without-a-loss.md) |
| A battery derates or ignores its setpoint while its assignment stays at a power that it delivers | 700173, 700400, 700511 | Open. No reading shows the fault until the assignment changes, which can be after the 3 s |
| A battery falls silent or ignores its setpoint, with round trips of 200 to 300 ms | 700554, 700739, 700741, 700819 | Open. The readings need 1 to 3 s, and the gather and the flood 2 s more. Announcing the result at once would save 0.4 s on average, and show a wiretap who withholds power |
| Sites are lost on such links, or a burst of loss outlasts the takeover's deadline | 8020, 700133 | Open. As for [a crash](power-7-crash-of-charging-site.md), the others cannot tell whether the lost sites still deliver |
| Round trips above 300 ms, where sites never charge each other | 700091, 700450, 700599, 700700 | Open. Allowing that [causes eight times as many swings](../leases.md), and right power comes first |
| Bursts of loss cut off several sites again and again, so that one recovery runs into the next | 730099, a later seed | Open. Power was 1.5 s late |

Every open swing needs balancing flows that exceed the command, which P2 demands. `ideal_inverters_stay_within_the_commands_after_faults` and
`fleet_balances_in_time_after_faults` show the open classes.
