# A stopped SunSpec 124 or FENECON site was not in the uncontrolled power

**Found by** a model tester, by reading the code.

**Symptom.** Status gave 0 W of uncontrolled power after the watchdog or a drain, although such a device then runs on its own.

**Cause.** The site reported every watchdog as the time after which the battery idles.

**Fix.** The device file says `resumes_own_control`. Such a site reports no timeout, and never tells its neighbors that it leaves an idle battery.

**Test.** `test_battery[own_control]`.

**Cost and limits.** Status warns for as long as such a site is stopped, also for maintenance.
