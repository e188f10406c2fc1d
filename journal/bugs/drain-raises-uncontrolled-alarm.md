# A drain raised the alarm of uncontrolled power

**Symptom.** `site drain` at a healthy site of 1.1 MW gave "Up to 6.8 MW may still flow" until the next census. In the other
direction, a battery that was already out of service could stop answering for 30 s without that alarm, and a lost site's power was
unknown until the census.

**Cause.** The gateway saw only that capacity had left service, and assumed the worst sites of that capacity, with silent
batteries.

**Fix.** A lane sums the ratings of the sites that have no reading, and its change starts a census. The worst-case bound now
serves for sites that become unreachable while in service. A site says whether it has ever read its battery, so that its restart
no longer erases the watchdog that the gateway knows.

**Test.** `drain_of_a_healthy_site_leaves_no_uncontrolled_power`, `unlisted_site_is_uncontrolled_only_without_a_reading`,
`lost_site_is_uncontrolled_before_it_is_listed` and `battery_without_readings_is_uncontrolled_until_its_watchdog_expires`.

**Cost.** One lane. A silent battery with a short watchdog raises the alarm until the census, for up to about 12 s.
