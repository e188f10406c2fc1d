# A superseded setpoint returned after the gateways restarted

## Found by

A model tester of the cluster.

## Symptom

Cut-off gateways accepted 0 W in place of 5 MW and restarted. When the links returned, the fleet delivered 5 MW for 22
s.

## Cause

Gateways stored only a sequence, which guarded HTTP requests and proved nothing to sites.

## Fix

A gateway stores its newest signed setpoint in `setpoint.json`. After a restart it floods that one as soon as a neighbor
offers an older one, with the lifetime that its signed times leave, or as expired if it has no fleet time yet. It does
not flood it otherwise, so a fleet stays idle after a blackout.

## Tests

`superseded_setpoint_does_not_return_when_a_cut_off_gateway_restarts`.

## Cost

One background write per setpoint at each gateway, coalesced.

## What remains

A setpoint does not wait for the disk. If every gateway that has it is cut off from all sites and crashes before that
write ends, the older one runs until its own expiry.
