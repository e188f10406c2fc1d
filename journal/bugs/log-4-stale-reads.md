# A restarted or resumed gateway answered from its old log

## Symptom

A model tester found it, in the area load and billing. A close printed a final -13.00 instead of -115.10, and `prices
show` printed a replaced price.

## Cause

A follower compared its applied index with its own commit index, which Raft caps at the last received entry. The routes
checked a cached status.

## Fix

Every read waits for a read index requested after the read arrived: the leader's commit index, with a quorum still in
its term. A lease was rejected, because it depends on clocks across a pause. The state `running` and the route to the
gateway use a periodic read index.

## Test

`gateway_that_has_missed_a_commit_answers_no_read`, and the model check
`read_index_covers_every_entry_committed_before_its_request`.

## Cost

One round trip between the gateways per read, and one small exchange per pair and direction every 400 ms.
