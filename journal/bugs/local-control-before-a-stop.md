# Status omitted a battery that went to local control just before its site stopped

**Cause.** The loss of a watchdog changes no round's totals at a site that is out of service, so the gateways learned of it only from the periodic census.

**Fix.** The site tells its neighbors at once, and they report it when the site has gone, as for a drain. A wiretap sees one more message per link at that time.

**Rejected.** A notice whenever a battery without a watchdog left or reentered service. Its time depended on the charge level
(`sizes_and_times_do_not_show_that_a_faulty_battery_withholds_power`). So did the loss of the watchdog of a battery that ignores its setpoint.
Neighbors therefore report a missing watchdog only under local control, or before a process's first entry into service.

**Tests.** `neighbors_report_a_battery_that_lost_its_watchdog_just_before_its_site_stopped`, `battery_that_lost_its_watchdog_just_before_its_site_stopped_stays_uncontrolled`.

**Open.** `known_issue_battery_change_waits_for_the_periodic_census`: the gateways' own list of watchdogs still lags by up to 30 s.
