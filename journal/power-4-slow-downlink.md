# One site behind a slow downlink caused recurring over-delivery

**Found** by a model tester (dispatch): 2,472 kW for a command of 500 kW, with one site's datagrams delayed by 2 s.

**Cause.** A lease's length follows the mean age of the announcements. The slow site was counted in every result, but each renewal arrived
after its lease had ended. Its charging power fell to 0 W once per period while the others supplied it.

**Fix.** `rounds/lateness.rs` takes a site out of service when two announcements in a row leave less than a quarter period before such a
lapse. That alone left errors of 500 kW while the site rejoined with its old curve. A site that follows no lease of the term is therefore
out at once if it hears an announcement after a regular lease's start, and later resumes within the slew limit.

Longer leases would keep the site in service, but one slow site would then delay every takeover beyond 3 s (reasoned).

**Test.** `site_whose_leases_arrive_too_late_leaves_the_power_between_zero_and_the_command` reached 1.6 MW of 0.6 MW at delays of 1.5 to 2.2 s.

**Open.** At delays of about 0.9 to 1.3 s no lease lapses, but the site follows each ramp late: errors of up to 5% of that small command.
At 1.2 s it also kept charging until 4.5 s after the fault, although it had been taken over. The `known_issue` test beside the other shows it.

**Cost.** Such a site delivers nothing, and status does not name the cause.
