# Registers that stalled lost their energy

Found by a model tester (devices).

## How it showed

Registers that held their values for 30 s billed 8,835 Wh for 25,437.

## Cause

An unchanged value counted as proof of no energy, so the next one looked like a jump.

## Fix

A register keeps a backlog of the power readings since it last changed. The backlog admits the catch-up, and is billed once it exceeds 3 s at the rating and a step of the register,
so that energy keeps its interval. The next value replaces it. A meter whose power freezes too would then bill forever, so `freeze.rs` drops that estimate
if the charge level does not follow.

## Tests

`crates/settlement/src/site/meter/property_tests.rs`: `stalled_or_coarse_registers_are_estimated_until_they_catch_up`, `frozen_meter_of_an_idle_battery_bills_nothing`.

## Cost

A slow meter's intervals are marked as estimated, although their sum is exact.
