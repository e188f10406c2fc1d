# `running` while nothing could be saved

## Symptom

A model tester found it, in the area storage and cluster. After a second loss of all disks no site saved again.
Separately, a follower of a leader without a majority stayed `running`.

## Cause

Sites reported only when the generation changed. A follower trusted any heartbeat.

## Fix

The log knows which sites have reported, and answers the receipt of any other with a request for its report. `running`
needs a read index from the last 5 s.

## Test

`second_loss_within_a_generation_is_restored` and `follower_of_a_leader_without_a_majority_gets_no_read_index`.

## Cost

None.
