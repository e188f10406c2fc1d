# A frozen power register turned a local charge into paid discharge

Found by a model tester (connectors).

## How it showed

The net discharge was wrong by up to 15,635 Wh.

## Cause

The frozen power marked a stall while the other register counted, and then exchanged the registers. The exchange back corrected only its own window.

## Fix

See [the design](exact-registers-are-billed-exactly.md). Neither verdict is reached while the counts explain the level, and an exchange corrects all unconfirmed counts.

## Tests

`crates/settlement/src/site/meter/exactness_tests.rs`: `frozen_power_register_never_changes_the_bill_of_a_local_charge`.

## Cost

None.
