# `diffuse` delivered nothing in the smallest fleets

**Found** by a model tester (dispatch): 0 of 1,000 kW with 4 sites and 1 gateway.

**Cause.** A non-backtracking walk leaves at least 1/√(degree - 1) of the error per exchange. With 3 to 5 links, 25 exchanges do not
reach the bound of a small fleet, so instances were vetoed. An even split mixes a complete graph in one exchange.

**Fix.** A node with at most 5 links splits evenly if it is linked to so much of the mesh that this is faster. Without the limit of 5 links,
meshes of 10 nodes mixed the two rules and converged more slowly than before, which four existing tests caught.

**Test.** `smallest_fleets_deliver_the_command`: 9 of 48 fleets of 1 to 12 sites failed.

**Where no instance converges.** That left a single site, whose tolerance is at the resolution of the 32-bit sums, rings, bottlenecks, and a
second fault that spoils the next instance. More exchanges cannot help, since a ring needs a number that grows with the square of its length. The
epochs already sum the same offers exactly, for status. After a veto of a fleet that does not balance, sites therefore follow the epochs' leases that
are announced from the instance's end, without balancing flows, until an instance converges. Every site decides by the flooded state of the instance, not by
its own count of vetoes, so a site that has just joined does not deliver beside a renewal that omits it.

**Tests.** `diffuse_delivers_on_a_ring`, `diffuse_recovers_in_time_from_two_faults_within_four_seconds` and the single site were expected failures.
`diffuse_follows_the_gathered_totals_where_it_cannot_converge` replaces a test that asserted 0 W.

A single site always falls back: an instance that seemed to have converged was 1.06% off.

My first version also let islands fall back. A returning one then delivered its share beside the majority's totals: 182% of the command.
`island_that_returns_does_not_deliver_beside_totals_that_omit_it` guards that.

**Open.** Such a fleet does not balance: `diffuse_balances_on_a_ring`. [A later fix](diffuse-late-after-faults.md) ends the delay after a partition.

**Cost.** None.
