# The log signed future headers under a provisional time

**Found by** a model tester of the cluster.

**Symptom.** The gateways rebooted with clocks 10 minutes ahead while one site reached them. They signed 56 intervals that had not
ended, and every site saved those without energy.

**Cause.** The leader ended intervals by any fleet time, also one that only the gateways' own clocks supported.

**Fix.** The log records when the fleet first has an established time. After that, no header is issued under a provisional one.
Requiring it from the start would stop settlement in a fleet in which most enrolled sites have never run. Power samples from
before a corrected provisional time are discarded.

**Test.** `rebooted_gateways_end_no_interval_under_a_provisional_time` and
`fleet_that_has_never_had_most_of_its_sites_saves_under_a_provisional_time`.

**Cost.** After a blackout, a minority of the sites saves nothing until most are back, even if the clocks are right. A fleet that has
never had most of its sites still trusts its gateways' clocks.
