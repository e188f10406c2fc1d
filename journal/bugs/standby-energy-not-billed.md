# Metered standby consumption was withdrawn from the bill

Found by a model tester (connectors).

## How it showed

0 Wh were billed for 1,250.

## Cause

A small power was taken as 0 W, and one step of the level then confirmed it against the register.

## Fix

See [the design](exact-registers-are-billed-exactly.md). The comparison allows for the offset of a power register and for standby consumption.

## Tests

`crates/settlement/src/site/meter/exactness_tests.rs`: `exact_registers_are_billed_exactly_at_every_reading`.

## Cost

None.
