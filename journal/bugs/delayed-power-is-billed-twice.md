# A delayed power register billed the seconds before a stop twice

Found by a model tester (connectors).

## How it showed

6,260 Wh were billed for 4,849.

## Cause

Any power for over 5 s after the last count marked a stall, but commissioning accepts longer delays.

## Fix

See [the design](exact-registers-are-billed-exactly.md). A stall needs the level too, and begins 15 s after the last count.

## Tests

`crates/settlement/src/site/meter/exactness_tests.rs`: `exact_registers_are_billed_exactly_at_every_reading`.

## Cost

None.
