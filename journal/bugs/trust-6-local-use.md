# Local use of a battery suspended an honest site

## Found by

A model tester of integrity and privacy, on real processes.

## Symptom

A site with 500 kW of enrolled charge power was charged locally at 1,000 kW. An audit suspended it, and the fleet then
delivered 3 of 4 MW while status showed no shortfall. So did a battery larger than enrolled, and standby power at 0 W.

## Cause

Such a site offers its metered power in every knot, but knots were bounded per direction. And every admitted excess
led to a suspension, although an owner can cause one.

## Fix

Knots have the bounds of the metered power, with a floor for standby power. An admitted excess beyond them gives a
warning, and the others keep covering it. Only if a sign of a lie lasts does a verdict cap what the site reports. An honest
site obeys it and stays a member; one that admits an excess twice more is suspended. During a cap, status has a critical
alarm and `uncontrolled_w` is unknown.

| Rejected option | Gap |
|---|---|
| Always cap | The fleet would never cover a battery that is larger than enrolled, even with a grid meter that confirms it |
| Never sanction an admission | A liar would admit any power |

## Tests

`excess_power_suspends_only_a_site_that_ignores_its_cap`, `site_without_power_ratings_can_prove_its_standby_power` and
`capped_site_reports_only_the_power_that_it_can_prove`. `inputs_within_bounds_pass_and_others_are_admitted` has the new bounds.

## Cost

An undetected false knot can reach 125% of the larger rating, instead of 110% of that of its direction. A liar that admits
its excess is suspended two audits after its sign has lasted 10 s, and one whose signs never last that long gets only the warning.

## What remains

During a cap, nobody covers the excess. `fleet set-ratings` with the true ratings ends that.
Status omits it too (`known_issue_metered_power_includes_the_excess_of_a_capped_site`). A true excess with a wrong grid meter and a false excess
with a right one give the gateway the same sums and readings, so it raises the critical alarm and states no uncontrolled power.
