# The log signed future headers under a provisional time

**Found by** a model tester of the cluster.

**Symptom.** The gateways rebooted with clocks 10 minutes ahead while one site reached them. They signed 56 intervals that had not
ended, and every site saved those without energy.

**Cause.** The leader ended intervals by any fleet time, also one that only the gateways' own clocks supported.

**Fix.** Once the log has receipts of most sites, no header is issued under a provisional time.
Requiring it from the start would stop settlement in a fleet in which most enrolled sites have never run. Power samples from
before a corrected provisional time are discarded. A first version recorded the first established time in the log instead. A model
tester showed that this left a log of 0.2.0 unprotected, and that the node did not yet pass the flag to its services.

**Test.** `rebooted_gateways_end_no_interval_under_a_provisional_time` and
`fleet_that_has_never_had_most_of_its_sites_saves_under_a_provisional_time`.

**Cost.** After a blackout, a minority of the sites saves nothing until most are back, even if the clocks are right. A fleet that has
never had most of its sites still trusts its gateways' clocks.
