# The offset of a power register was billed at an idle battery

Found by a model tester (connectors).

## How it showed

An offset of 1.8% was paid as 1,298 Wh in 4 minutes.

## Cause

The power alone marked a register as stalled.

## Fix

See [the design](exact-registers-are-billed-exactly.md). A stall needs a power beyond the offset, and a level that follows it. The same offset is ignored while both registers of a new meter are zero.

## Tests

`crates/settlement/src/site/meter/exactness_tests.rs`: `exact_registers_are_billed_exactly_at_every_reading`, `power_offset_is_not_billed_before_the_first_count_of_a_new_meter`.

## Cost

None.
