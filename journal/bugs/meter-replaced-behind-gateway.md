# A meter that was replaced behind an open connection had its old counts billed

Found by a model tester (connectors).

## How it showed

21,000 Wh were billed to a battery that never moved.

## Cause

The serial number was read once per connection.

## Fix

It is read again before the first reading after refused ones, and once a minute.

## Tests

`crates/battery/src/driver/tests/mod.rs`: `meter_that_is_replaced_behind_an_open_connection_has_another_id`.

## Cost

One Modbus read per device and minute.
