# Open: in the fallback of `diffuse`, a site's pause leaves the fleet short for up to 15 s

**Found by** a model tester of dispatch, on a ring of degree 4. Release 0.2.0 delivers nothing on that mesh.

**Cause**, by reading. The epochs count a returned site at once. It follows their leases only after a vetoed instance that it started with a quorum.

**Why it is open.** No fix was built. An earlier fallback lets a returning island deliver beside totals that omit it, which is worse than
a shortfall. The site should offer no power to the epochs while the others are in the fallback and it is not, but it cannot tell that yet.

**Test.** `diffuse_recovers_in_time_from_a_pause_on_a_ring`, an expected failure.
