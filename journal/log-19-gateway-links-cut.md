# LOG-19: settlement stops if only the links between gateways fail

**Found by** a model tester of the cluster.

**Symptom.** No site saved, although every gateway was reachable through sites.

**Cause.** The log uses only direct links.

**Fix.** None yet; the bug is open.

**Test.** `cluster/gateway_links_cut_stall_settlement.py` in `tests/known_issues`.
