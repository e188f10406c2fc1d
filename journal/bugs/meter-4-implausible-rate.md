# Impossible register rates were billed

Found by a model tester (devices).

## How it showed

A scale factor that was ten times too large for 30 s billed 66,194 Wh for 11,697. A register that counted down billed negative energy.

## Cause

Each reading was judged alone, and got the whole allowance for a coarse step or a step back.

## Fix

A jump is believed only once it counts at the rate of the power readings. `window.rs` compares each register with the power and the charge level over many readings,
and bills the power if the rating, or both of those, refute the count. The power alone overrules nothing.

A property test combines restarts, stalls, zeros, scale errors, wrong rates, resets and replacements on slow, coarse, wrapping and reversed meters. Of its 2,000 seeds:

| Failing | Main causes, each then fixed |
|---|---|
| 22 | Verdicts on stale values became final. A miscounting register lost the energy of a restart |
| 5 | A wide rollover in a long gap was taken modulo 65,536 Wh. A jump with a wrong rate was never judged again |
| 2 | An idle register kept the allowance of earlier gaps |
| 1 | A wrong scale just after a reset makes no jump, and a level with whole points cannot refute it. The test now gives that case the bound of a wrong rate |

Still open, because two histories give the same readings: an unobserved 16-bit rollover or reset within a step of the level, a register that changes its width unobserved,
and a level that jumps by a rollover. So is the energy before a reset in an outage, or of an outage without registers, which nothing records.
Two tests that are expected to fail show both kinds. Sites of over 50 MW with 16-bit registers were not examined.

Each of those cases is marked on the bill, now also a rollover that only the level shows, and a count that the power readings contradict while the level is too coarse to decide.
A window that ended after 8 times the tolerance missed a rate that is 15 or 20% off. It now continues while a count fits only thanks to that constant tolerance.
A test of that change showed that hours of standby consumption, which the estimates omit, counted as a wrong rate and were not billed. The window now allows that power.

## Tests

`crates/settlement/src/site/meter/property_tests.rs`: `wrong_scale_factor_that_recovers_changes_nothing`, `register_with_a_wrong_rate_is_billed_by_power`, `random_faults_keep_the_bill_near_the_true_energy`,
`register_with_a_slightly_wrong_rate_is_billed_by_power`, `standby_consumption_is_billed_exactly`, and the three whose names end in `is_marked`.

## Cost

A correction is billed in the interval in which the evidence is complete.
