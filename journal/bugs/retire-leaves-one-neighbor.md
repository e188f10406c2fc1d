# A retirement leaves sites with one neighbor

**Found by** a model tester of the command fixes.

**Symptom.** Three of seven sites had no address. After three retirements they had one neighboring site each, without a warning.

**Cause.** The fix in `retire-refused-with-nat.md` sets no lower limit, and the command does not report the degrees.

**Fix.** None yet; the bug is open. The earlier fix stays, because a member that cannot be removed was worse.

**Test.** `cluster/retire_leaves_one_neighbor.py` in `tests/known_issues`.
