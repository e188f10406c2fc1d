# A power register with the wrong sign had charge paid as discharge

Found by a model tester (connectors).

## How it showed

6,346 Wh of charge were paid as discharge.

## Cause

The power alone marked a stall, and a constant level approved an exchange of the registers.

## Fix

See [the design](exact-registers-are-billed-exactly.md). Both verdicts need a level that moves in the direction of the power.

## Tests

`crates/settlement/src/site/meter/exactness_tests.rs`: `exact_registers_are_billed_exactly_at_every_reading`.

## Cost

None.
