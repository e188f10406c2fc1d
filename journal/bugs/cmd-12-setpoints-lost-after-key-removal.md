# Setpoints stopped spreading after the removal of a key

## Found by

A model tester of dispatch.

## Symptom

After a streaming client with high sequences was revoked, later setpoints were `delivered` and moved no power.

## Cause

An acknowledgement in flight arrived after the node had reset its neighbors' state. The neighbor then seemed to hold a
higher sequence for the rest of the session.

## Fix

A node ignores an acknowledgement above its own newest setpoint. The reverse case existed too: a node that dropped a
revoked setpoint never got back the valid one that it had acknowledged before. It now requests one in every datagram
until it has any, and a repeated setpoint resets what its sender is known to hold.

## Tests

`acknowledgement_of_a_revoked_setpoint_blocks_no_later_one` and
`site_that_drops_a_revoked_setpoint_gets_the_valid_one_again`.

## Cost

One byte per datagram between such a removal and the next setpoint.
