# An initiator that resumed after a short pause took the sites toward 0 W

**Found** by [the outside check](../outside-check-0.4.0.md), on real processes. The simulator showed it with pauses of 0.8 to 1.2 s, which the random faults rarely draw.

**Cause.** A node notices its own pause only from 1 s. By then another gateway has issued a lease, on which the sites close the earlier term's epochs. The resumed initiator
renewed its last result, which had more sites and so won the election. A site without that epoch's offer takes itself for omitted, and ramps to 0 W. The error reached 85% of the command.

| Option | Result |
|---|---|
| A lower threshold for a pause | Reasoned: the initiator then listens for 0.65 s, so a short stall of a host with all gateways would let the leases end |
| Sites refuse a result that is older than theirs | Reasoned: the resumed gateway would keep its term and its own sites, and their links would hold up both terms' epochs |
| Sites keep the displaced term's offers until its lease ends | Chosen. The worst error of 25 runs is 15%, the paused sites' share, and all keep P1 |

**Test.** `short_pause_of_the_initiator_and_some_sites_costs_only_their_share`.
