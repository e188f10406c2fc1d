# The fleet is short when a drained site exits

**Found by** a rerun of DRIVER-16's script.

**Symptom.** Power fell to 3.5 of 4.2 MW, in one run.

**Cause.** Not traced. The fix of POWER-3 reserves at least a lost site's share of the site count, also if it delivered nothing.

**Fix.** None yet; the bug is open.

**Test.** `devices/limits_cancel_shutdown_drain.py` in `tests/known_issues`.
