# Open: a site's restart makes an idle, silent battery count as uncontrolled

**Found by** a model tester of [the fix that caused it](local-control-after-freeze.md).

**Cause.** A new process knows no watchdog until its battery answers, and reports that like a watchdog that local control has ended.

**Why the fix stays.** This overstates a bound. The earlier bug hid power that flowed. Telling the two reports apart changes what sites send, and was not built.

**Test.** `site_restart_forgets_watchdog.py`, an expected failure.
