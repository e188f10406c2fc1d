# A new site followed a setpoint that a stop had voided

## Found by

A model tester of the core.

## Symptom

After a stop and a release by a key that was then removed, an added site discharged 1.5 MW in an idle fleet.

## Cause

The node could not verify a release whose key had been removed.

## Fix

The gateways' countersignatures keep the release valid, as [the entry on stops of other
keys](cmd-1-stop-with-added-key.md) describes.

## Tests

`release_reaches_a_returning_node_whether_its_key_is_new_or_removed`.

## Cost

None beyond that entry.
