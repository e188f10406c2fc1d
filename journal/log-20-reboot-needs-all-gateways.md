# LOG-20: after a reboot, settlement needs all gateways

**Found by** a model tester of the cluster.

**Symptom.** No site saved while one gateway was down and another had rebooted.

**Cause.** A rebooted gateway cannot tell its disk from an old one; see [the design](gateway-log.md#what-no-design-can-do).

**Fix.** None yet; the bug is open.

**Test.** `cluster/known_b1_reboot_needs_all_gateways.py` in `tests/known_issues`.
