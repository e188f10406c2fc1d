# The power of an excluded site was not reported

- **Found by** the model that wrote the audit, and listed as a limit.
- **Symptom.** Once an excluded site's watchdog timeout had passed, status stated 0 W of uncontrolled power.
- **Cause.** The site counted as unreachable, and an unreachable site is taken to have stopped writing to its battery. An excluded one is still running.
- **Fix.** Its rating counts as uncontrolled for as long as the verdict lasts. The shortfall cannot include it, because no figure of that site is trusted.
- **Test.** `excluded_site_stays_uncontrolled_because_it_may_keep_writing_to_its_battery`
- **Cost.** The warning lasts until a named site is retired.
