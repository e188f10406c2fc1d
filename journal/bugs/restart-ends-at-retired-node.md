# `fleet restart` ended at a node that was retired meanwhile

**Found by** a model tester of the operator's tools, in 2 of 2 runs.

**Symptom.** The command failed with "node 5 does not run on this host", and left the later nodes on the old binary.

**Cause.** It lists the nodes once, and took one that had since left `launch.json` for a failure.

**Fix.** It skips such a node, also during that node's own restart.

**Test.** `rolling_restart_continues_after_nodes_that_are_retired_meanwhile`, on real processes, fails without the fix.

**Cost.** None.
