# DRIVER-16: `site limits` cancels the drain of a shutdown

**Found by** a model tester of devices.

**Symptom.** The site exited at full power 60 s after SIGTERM.

**Cause.** Applying the settings overwrote the flag that the signal had set.

**Fix.** The shutdown has its own flag, which is combined with the setting on the node's thread.

**Test.** `limits_do_not_cancel_the_drain_of_a_shutdown` in `cli/tests/fleet/owner.rs`.
