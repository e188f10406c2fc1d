# A returning node missed a stop or release of another key

## Found by

Model testers of dispatch and of the clients, on real processes. The removed key was a recorded limit.

## Symptom

A node that was down during `fleet operator add`, or had lost its disk, discharged 2 MW in a stopped fleet. A gateway
that missed a release whose key was then removed stayed stopped.

## Cause

A neighbor sent its order once, at the start of a session. The node judged it by the manifest of that moment and dropped
it. After the removal of a key, nothing could show that an order predated the removal.

## Fix

A node keeps each neighbor's newest register, and judges it and its own again at each change of the keys. Gateways
countersign the orders that they hold. An order stays valid without its key once it is certified: a stop by one gateway,
a release by half of them. Any majority that knows of a removal therefore blocks a later release. Until a release is
certified, nodes keep the stop that it ends. The key must still have been an operator key in some revision, so one
gateway cannot forge an order.

| Rejected option | Gap |
|---|---|
| Send the order again after a manifest change | It does nothing for a removed key |
| Accept the keys of every revision | A removed key could release, with any date |
| Put the order into the revision that removes the key | The authority is offline, and does not know the order |

Announcements also state whether the fleet has a setpoint. A site that is stopped or idle in such a fleet offers no
power, so the others do not balance against it.

## Tests

`order_that_arrives_before_its_key_applies_with_the_manifest` and the other tests in `crates/node/src/stop/tests.rs`;
`site_that_is_stopped_alone_offers_no_power`.

## Cost

An order crosses each link up to once per gateway instead of once, with 96 bytes per countersignature. `stop.bin` has a
new format, and the old one is still read.

## What remains

Orders from after a removal have [their own entry](removed-key-stops-through-isolated-gateway.md).
A stop outlasts its key only through gateways that hold it. If all that countersigned are replaced without their disks
after the removal, the sites stay stopped but status does not show it; a release ends that. A release that fewer than
half of the gateways saw ends with its key, and the fleet stops again.
