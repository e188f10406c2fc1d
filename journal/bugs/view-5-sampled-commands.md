# Short commands were missing from the history

Found by a model tester of the clients.

## Symptom

`stop && stop --release` left 0 of 5 stops in the events. After pauses of 0.6 s, most setpoints were not in the command log.

## Cause

Events came from a status that is sampled every 500 ms. The handler that logs a command ended with its connection.

## Fix

The view emits an event when it takes a command, and takes one from the mesh after the node's pass in which it arrived.
The handlers already run as tasks of their own since the fix of the delivery reports.

## Test

`every_command_between_two_samples_is_an_event`.

## Cost

A gateway reads its stop order once per pass, after the datagrams are sent.
