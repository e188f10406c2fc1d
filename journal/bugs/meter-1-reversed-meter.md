# A reversed meter billed discharge as charge

Found by a model tester (devices).

## How it showed

With `--meter-sign charge-positive`, 12,717 Wh of discharge were billed as charge.

## Cause

The option negates the power only. Reversed current transformers exchange the energy registers too, but a meter that merely reports import as positive does not.

## Fix

The meter compares both orientations with the power readings. If only the exchanged one fits, it bills that, from the start of its window, and stores the finding in the sample.
The owner gets a warning. Commissioning accepts either orientation. An option was not built, because a default must not bill wrongly.

## Tests

`crates/settlement/src/site/meter/property_tests.rs`: `reversed_meter_is_exact_across_a_restart`. `lab/battery-simulator/tests/commission.rs`: `reversed_energy_registers_pass_in_a_test_of_one_direction`.

## Cost

The first seconds of energy are corrected in the next interval if they straddle its start.
