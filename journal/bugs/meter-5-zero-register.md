# A register that always read zero was never billed

Found by a model tester (devices).

## How it showed

9,546 Wh of charge were billed as 0, without a warning.

## Cause

A zero beside a working register discarded the estimate, however large.

## Fix

Such a zero is an unchanged value, so the [backlog](meter-3-stalled-registers.md) is billed. Noise around 0 W is not, because consecutive readings must agree.
A statement has one bit per interval for an estimate, which the bill shows, and `site status` warns.

## Tests

`crates/settlement/src/site/meter/property_tests.rs`: `register_that_always_reads_zero_is_billed_by_power`. `crates/settlement/tests/site/recovery.rs`: `statement_marks_only_the_intervals_with_an_estimate_and_the_owner_is_warned`.

## Cost

None.
