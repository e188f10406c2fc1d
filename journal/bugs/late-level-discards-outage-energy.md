# A late charge level discarded the energy of an outage

Found by a model tester (connectors).

## How it showed

2,186 Wh were billed for 24,408.

## Cause

Without a serial number, the first level after a gap could declare the meter replaced.

## Fix

See [the design](exact-registers-are-billed-exactly.md). The level does not refute registers that continue within the rating.

## Tests

`crates/settlement/src/site/meter/exactness_tests.rs`: `exact_registers_are_billed_exactly_at_every_reading`.

## Cost

None.
