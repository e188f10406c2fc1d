# A stop was called delivered before it was stored or had spread

## Found by

A model tester of the clients.

## Symptom

A stop during 2 s of a full disk exited with 0 and was gone after a restart. A gateway that had lost its links 0.7 s
earlier also answered `delivered`, and `stop` exited before a slower gateway had the order.

## Cause

A failed write was logged and never repeated. The answer relied on a round from before the order, and the command waited
only 300 ms for further gateways.

## Fix

`DurableFile` repeats a failed write every 500 ms and at shutdown. The clock and the learned limits had the same fault
and use it too. Status has an alarm while the order is not stored. A gateway answers `delivered` only once the order is
on its disk, a gateway majority has countersigned it and a site has sent it back. Otherwise it names what is missing
after 2 s. `stop` waits for every gateway's answer or timeout.

## Tests

`stop_is_delivered_only_with_a_majority_a_site_and_a_successful_write`.

## Cost

The answer takes one more round trip, or 2 s at a cut-off gateway. The batteries do not wait for it.
