# A second process with a site's key broke its streams

## Found by

A model tester of the fleet tools.

## Symptom

After a restore test of 2 s, the real site had all links up, saved nothing and ignored a stop.

## Cause

The neighbors saw the incarnations A, B and A, and reset their streams twice. A saw no change and kept its stream
offsets.

## Fix

A link remembers the peer's former incarnations. If one returns, or there are more than 64, the node replaces the link
and logs a warning. Its new incarnation makes the peer reset too. Drawing a new incarnation at every reset was rejected,
because the two ends would then reset each other at every handshake.

## Tests

`messages_flow_again_after_a_second_process_has_used_the_key`.

## Cost

One more handshake in those cases.
