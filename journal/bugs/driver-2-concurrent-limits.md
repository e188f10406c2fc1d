# DRIVER-2: concurrent commands lose a limit

**Found by** a model tester of devices.

**Symptom.** Two concurrent `site limits` both succeeded, and one limit was lost in half of the trials.

**Cause.** The client read all settings, changed some and wrote all back. `drain` and `resume` did the same.

**Fix.** The client sends only what it names, and the site applies one request at a time.

**Test.** `concurrent_limits_are_all_kept` in `cli/tests/fleet/owner.rs`.
