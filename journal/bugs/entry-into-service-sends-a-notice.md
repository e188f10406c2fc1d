# A site without a watchdog sent a notice when it entered service

**Found** by a model, in the code.

**Cause.** Such a site told its neighbors that it was uncontrolled, and withdrew that when it first entered service. After a restart it enters service only once its inherited
power has fallen, which a full or an empty battery can cause. A wiretap saw that time. The simulator gave no site a watchdog unless the fleet had zones, and never
took one away, so the tests of side channels did not run this code.

**Fix.** A battery that has had no watchdog since the site's start stays uncontrolled, which is also true of it. The simulator calls `compute_watchdog_timeout` after each poll.

**Test.** `battery_without_a_watchdog_causes_no_notice_by_entering_service`.

**Cost.** If a battery has a watchdog and ignores its setpoints from the site's start, the gateways learn that from the next census, and no longer from the neighbors.
