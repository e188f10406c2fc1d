# Host names of devices were resolved only once

**Found by** a model tester (devices), in the code.

**Symptom.** A battery or meter that got another address stayed unreachable until its node was restarted.

**Cause.** The command line resolved the name, and the driver kept the address.

**Fix.** Each failed connection starts a lookup on a thread. The next connection takes its result, unless that still has the old address or is empty.

**Test.** `host_is_resolved_again_after_a_failed_connection`. It uses a numeric host, so no name server was involved.

**Cost.** One short thread per failed connection.

**Checked.** The test fails without the fix.
