# A delay extended a setpoint's lifetime

## Found by

Model testers of the cluster and of dispatch. A forged lifetime and a replay at an emptied gateway were recorded limits.

## Symptom

After an 8 s stall of the uplink, the fleet delivered 5 MW until 8 s after the expiry. Pauses of 0.9 and 1.8 s extended
a setpoint by as much.

## Cause

Each node counted the remaining lifetime from the moment at which it processed the setpoint.

## Fix

A setpoint also ends at its signed `issued_at` plus its lifetime, in fleet time. A site without fleet time moves no
power. The stated lifetime remains as a second bound, because a fleet time that is set back would otherwise extend a
setpoint. Subtracting the transit time was rejected: its timestamp wraps after 8 s.

## Tests

`delay_at_a_gateway_or_a_site_does_not_extend_a_setpoint`.

## Cost

A client that dates a setpoint in the past loses that part of its lifetime.
