# First attempt: after a slow uplink, a slow downlink exceeds the command beyond 3 s

**Found by** a model tester of dispatch. Release 0.2.0 passes the tester's script.

**Symptom.** Up to 184% of the command until 4.3 s after the fault on real processes, and 261% until about 6.5 s in the mesh test.

**Cause**, traced only in part. The charging site that never had a slow uplink falls to 0 W after about 3 s, while the one that had it keeps
its power. The others take over 3 s later. Without the earlier uplink delay the fleet is back in range within 3 s. Estimates of the
round trip or the latency that are still inflated may delay the takeover; I have not confirmed that.

**Why it is open.** No fix was built. The tester suspects the [fix for one slow downlink](power-4-slow-downlink.md), which stays, because the bug that it fixed
gave five times the command in every period.

[A later fix](slow-downlink-after-a-slow-uplink.md) has the present state and the test.
