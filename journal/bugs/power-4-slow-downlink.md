# One site behind a slow downlink caused recurring over-delivery

**Found** by a model tester (dispatch): 2,472 kW for a command of 500 kW, with one site's datagrams delayed by 2 s.

**Cause.** A lease's length follows the mean age of the announcements. The slow site was counted in every result, but each renewal arrived
after its lease had ended. Its charging power fell to 0 W once per period while the others supplied it.

**Fix.** `rounds/lateness.rs` takes a site out of service when two announcements in a row leave less than a quarter period before such a
lapse. That alone left errors of 500 kW while the site rejoined with its old curve. A site that follows no lease of the term is therefore
out at once if it hears an announcement after a regular lease's start, and later resumes within the slew limit.

Longer leases would keep the site in service, but one slow site would then delay every takeover beyond 3 s (reasoned).

**Test.** `site_whose_leases_arrive_too_late_leaves_the_power_between_zero_and_the_command` reached 1.6 MW of 0.6 MW at delays of 1.5 to 2.2 s.

**Delays of 0.8 to 1.3 s** let no lease lapse, and had two other causes:

| Symptom | Cause | Fix |
|---|---|---|
| Errors of up to 5% of a small command while the site's power changes | It starts each ramp late, which the slew budget did not know | The budget's gain is at most the period divided by that delay plus one step. Without the step, 0.8 s still gave 1.2% |
| At 1.1 and 1.2 s it charged until 4.5 s after the fault | It had stopped, resumed under a renewal that was 1.5 s old, and missed the takeover | A stopped site ignores a lease with power whose announcement is over a period old |

`site_whose_leases_arrive_a_second_late_leaves_the_power_between_zero_and_the_command` covers 0.7 to 1.4 s.

**Cost.** From 1.5 s such a site delivers nothing, and status does not name the cause. Below that it balances more slowly: at 1.2 s it reaches
43% of its rating 40 s after the fault, instead of all of it after 26 s.
