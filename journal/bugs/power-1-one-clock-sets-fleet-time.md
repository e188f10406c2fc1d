# One site's clock, or a small component's, set the fleet time

## Found by

Model testers of dispatch and of the cluster. The small component was a recorded limit.

## Symptom

A site whose clock was a day behind started 8 s early with one gateway, and the fleet kept its time. With a clock at
1970, every stop was refused. A gateway and a site that rebooted 40 s ahead in a partition moved the whole fleet, and
other sites billed energy to the wrong intervals.

## Cause

The vote ended with one hint and took the earlier of two clocks. In a merge the later time always won. The limit on
sequences followed from fleet time alone.

## Fix

A tie goes to the own clock, a gateway that is contradicted waits up to 30 s for most of its neighbors, and a clock that
was never set has no vote. A voted time is provisional until a lease counts most sites, and yields to an established one
in either direction. Only a component with most sites slews. The sequence limit has a floor.

Marking every minority's time as provisional was rejected: one site could then set any island back with a replayed
announcement.

## Tests

`one_wrong_clock_of_two_that_start_early_does_not_set_the_time`,
`small_component_that_reboots_with_wrong_clocks_takes_the_time_of_the_fleet` and their neighbors in `fleet_time.rs`;
`stop_passes_at_any_fleet_time_and_a_release_is_dated_between_the_stop_and_now`.

## Cost

A start with a disputed clock and few neighbors takes up to 30 s longer. While its time is provisional, a node can be
set back by a replayed announcement, as a node without a time always could.

## What remains

A wrong provisional time has [its own entry](provisional-time-misdates-site-readings.md). Of two
established times the later still wins, so a gateway that misses a manual repair of the time undoes it. After a reboot
of the whole fleet, a majority of equally wrong clocks still decides.

That also holds beside one site that keeps running (`most_machines_that_reboot_with_equally_wrong_clocks_do_not_move_a_running_site`),
and no protocol can fix it. Compare two runs. In the first, all wall clocks step 40 s ahead, and all machines but one reboot at
once. In the second, the wall clocks are right, those machines are down for 40 s, and the remaining one is a virtual machine that is
frozen meanwhile, so that its boot clock stands still and its wall clock steps afterwards. Every node has the same files, clock readings
and messages in both runs, and the right times differ by 40 s. A gateway's signature proves only a lower bound, which both times meet.
Following the one site would be wrong in the second run, and would let one dishonest site set the time, which is this bug again.
Two running sites near a gateway already outweigh all wall clocks.

Of the three recorded campaign seeds, 922116 and 927903 now pass. In 920516 every site's clock is 3 s ahead while the
gateway and 8 of 10 sites restart, and it still misplaces energy. Seeds 700000 to 700499 fail in the same six as before.
