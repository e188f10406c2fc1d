# A filtered power register overruled exact energy registers

Found by a model tester (connectors).

## How it showed

A throughput of 6,270 Wh was billed for 17,143.

## Cause

One register's count was tested together with the estimate of the other direction.

## Fix

See [the design](exact-registers-are-billed-exactly.md). Both counts are tested together, as net energy, which a filter conserves.

## Tests

`crates/settlement/src/site/meter/exactness_tests.rs`: `exact_registers_are_billed_exactly_at_every_reading`.

## Cost

None.
