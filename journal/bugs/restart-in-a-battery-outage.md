# A restart in a battery's outage stopped the site's saving

**Found by** a model tester (connectors).

**Symptom.** A site with a silent battery had resumed saving. After a restart it saved nothing, for up to an hour.

**Cause.** Every new process waited for a reading, so that the outage's energy would get the price of the interval in which it began. That interval was already filed.

**Fix.** The site then waits only 5 s. The energy is marked as an estimate, as without the restart.

**Test.** `restart_in_a_long_battery_outage_does_not_stop_saving`.

**Cost.** None known. A site that restarts before it has filed that interval still waits for up to an hour.

**Checked.** The test fails without the fix.
