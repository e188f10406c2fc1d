# LOG-20: after a reboot, settlement needs all gateways

**Found by** a model tester of the cluster.

**Symptom.** No site saved while one gateway was down and another had rebooted.

**Cause.** A rebooted gateway cannot tell its disk from an old one; see [the design](../gateway-log.md#what-no-design-can-do).

**Fix.** None; the bug is open. A second model checked the argument and found no gap. A mark of a clean shutdown does not help, because a
backup of a stopped gateway has it too, and a witness at the sites may be cut off with the missing gateway.

**Test.** `cluster/known_b1_reboot_needs_all_gateways.py` in `tests/known_issues`.
