# After a waiver, a gateway's restart needed all gateways

## Symptom

A model tester found it, in the area core. g1 restarted without a reboot while g0 was down, and waited although g2 ran.

## Cause

g2 was waived during g1's last recovery, and never learned that incarnation.

## Fix

Each request for a read index carries the sender's incarnation.

## Test

`formerly_waived_gateway_confirms_a_restart`.

## Cost

11 bytes per request.
