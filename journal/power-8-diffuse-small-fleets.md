# `diffuse` delivered nothing in the smallest fleets

**Found** by a model tester (dispatch): 0 of 1,000 kW with 4 sites and 1 gateway.

**Cause.** A non-backtracking walk leaves at least 1/√(degree - 1) of the error per exchange. With 3 to 5 links, 25 exchanges do not
reach the bound of a small fleet, so instances were vetoed. An even split mixes a complete graph in one exchange.

**Fix.** A node with at most 5 links splits evenly if it is linked to so much of the mesh that this is faster. Without the limit of 5 links,
meshes of 10 nodes mixed the two rules and converged more slowly than before, which four existing tests caught.

**Test.** `smallest_fleets_deliver_the_command`: 9 of 48 fleets of 1 to 12 sites failed.

**Open.** Two of those 9 remain. A single site was 1.06% off with three gateways, and delivers nothing with five. By calculation its
tolerance is at the resolution of the 32-bit sums.
Rings, bottlenecks and islands of a larger fleet are unchanged.

**Cost.** None.
