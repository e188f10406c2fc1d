# A node that missed a release stayed stopped after a key rotation

## Found by

A model tester of the core.

## Symptom

The node returned with the current manifest and stayed stopped but counted: 5.1 of 6 MW.

## Cause

The node could not verify a release whose key had been removed.

## Fix

The gateways' countersignatures keep the release valid, as [the entry on stops of other
keys](cmd-1-stop-with-added-key.md) describes.

## Tests

`release_reaches_a_returning_node_whether_its_key_is_new_or_removed`.

## Cost

None beyond that entry.
