# A meter that froze at 0 W lost the energy that it then caught up

Found by a model tester (connectors).

## How it showed

3,824 Wh were billed for 10,769.

## Cause

Only the power readings could admit a catch-up, and they had frozen too.

## Fix

The movement of the level since the register's last change admits it too, up to the rating. A sample keeps that bound across a restart.

## Tests

`crates/settlement/src/site/meter/exactness_tests.rs`: `meter_that_freezes_at_zero_power_catches_up`.

## Cost

None.
