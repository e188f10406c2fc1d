# A site's restart made an idle, silent battery count as uncontrolled

**Found by** a model tester of [the fix that caused it](local-control-after-freeze.md).

**Cause.** A new process knows no watchdog until its battery answers, and reports that like a watchdog that local control has ended.

**Fix.** The site says whether it has had a reading, and the gateway keeps the watchdog that it knows until then.

**Test.** `battery_without_readings_is_uncontrolled_until_its_watchdog_expires`.
