# A zone's sum gave every member the power of its remaining sites

**Found by** the [review of the zones](../zones-review.md).

**Symptom.** When 14 of a reported zone's 15 sites failed, the epoch under way summed the remaining one, and its result went to every member.

**Cause.** Only the gateways' status discarded a sum whose round lacked sites.

**Fix.** The masks hide a total from all but the initiator, so it replaces the zones' powers with a marker before it announces the result. It does so if the total lacks more than 5 sites of
the census from which the zones were selected, or if a zone is no longer selected. The initiating gateway itself still computes the sum. The simulator's `exact_sum` accepts that marker
in all five of those lanes together.

**Test.** `no_result_has_the_power_of_the_site_that_outlasts_the_rest_of_its_zone`. Without the marker, it shows the remaining site's 545 kW.
