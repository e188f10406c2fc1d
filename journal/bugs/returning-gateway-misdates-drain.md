# A gateway that had been cut off dated an earlier drain from its return

**Found by** a model tester of the clients and connectors.

**Symptom.** After 20 s without links, a gateway's outage list dated a drain 33 s later than before.

**Cause.** The roster refused a reported start that preceded its own entry "unreachable".

**Fix.** The start that a reachable site reports replaces that entry.

**Test.** `drain_keeps_its_start_while_the_gateway_is_cut_off`.

**Cost.** None.
