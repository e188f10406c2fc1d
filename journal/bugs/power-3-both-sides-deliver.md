# Both sides of a partition delivered

**Found** in the runs of [leases.md](../leases.md#real-processes), and reproduced by a model tester (cluster): 160% of the command.

**Cause.** On a fast mesh the majority took over once a dead site's inverter would have reverted. A site that is only cut off delivers
until its island has a result, or until its lease ends.

| Option | Result |
|---|---|
| The whole takeover waits for the lease's end (reasoned) | A dead site's balancing flow would be missing for up to 3.35 s, where P1 allows 3 s |
| Leases of 1.85 s (reasoned) | Two lost announcements or a change of the initiator would idle sites |
| **The takeover keeps its time, but leaves out the lost sites' share of the command until their lease has ended** | In use |

**Fix.** A new lane sums to the power that the current lease assigns to the omitted sites. The initiator announces it as `reserved_share`,
between their share of the sites and the whole command. The survivors' sum is thus within the range at once, and does not rise in the
command's direction before the others have stopped. The times of the announcements do not depend on that power.

[A later fix](reservation-for-any-command.md) replaced that share with a bound for any command.

**Open.** If an island's balancing flow alone exceeds the command, the fleet exceeds it until the island stops, within 3 s of the cut. Only the
island then delivers: the majority is at 0 W. The majority cannot tell that island from dead sites, and the fleet's power differs by that flow between
the two cases, so no power of the majority keeps both between zero and the command. Absorbing the excess until the lease's end would instead reverse the
fleet's power for up to 3.35 s after a crash, where P1 allows 3 s. `known_issue_island_whose_balancing_flow_exceeds_the_command_is_not_absorbed` shows it.

**Test.** `sides_of_a_split_never_deliver_more_than_the_command_together` reached 150%.

**Cost.** Full power returns about 3 s after a loss of sites, instead of 1.3 to 2.3 s. 4 bytes per sum and 2 per announcement.
Four tests asserted the old recovery times, of 1.6 to 2.5 s. They now allow 3.3 to 4 s for full power, and the three mesh tests assert the
takeover's result at the old time.

| Failing seeds, before and after the fixes `power-3`, 4, 8, 11, 12, 14 and 15 | Before | After |
|---|---|---|
| 700000 to 700399 | 5 | 4 |
| 710000 to 710219, `--inverters` | 29 | 30 |

**Why no timing closes the open case.** Let the island export a flow `L` far above the command, which P2 demands, and the majority absorb it.
If the majority stops absorbing first, the fleet exports `L`. If the island stops first, the fleet imports `L`. So both must stop at one instant, and they cannot
exchange messages. They could only derive it from the last announcement that both have heard. But take a cut just before an announcement crosses it, and one just
after, before any reply. The majority sees the same in both, and the island's last announcement differs by a period. One of the two cases therefore
misses by half a period or more. A slow ramp would divide that error, but a crash looks the same to the majority, and P1 gives it 3 s. Only limiting the flows to the
command would avoid it, and then a fleet would never balance at a command of zero. P1 binds from 3 s after the fault.
