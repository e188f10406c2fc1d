# An island's return over mobile links caused a swing

**Found** by a model in the [simulator](../leases.md#a-large-islands-return-over-mobile-links): up to 19 of 180 MW. 200 sites show it too, with up to 19%.

**Cause.** After the cut heals, each site of the island ramped to 0 W with the first lease of the majority that it heard. Some heard one
announcement earlier than the others, so for a period only a part of the island's balancing flows ran.

**Fix.** Such a site keeps the island's lease, which ends for all at once, until a lease is interrupted or has gained sites. My first version
changed nothing: it compared the majority's site count with the island's, and the wait for a proof applied the ignored lease anyway.

**Test.** `balancing_island_returns_over_mobile_links_within_the_tolerance`: 4 of 6 seeds were 3 to 9% off from 3 s after the return.

**Cost.** None is known.
