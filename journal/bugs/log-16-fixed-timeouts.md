# Fixed timeouts prevented elections on slow disks and recovery on slow links

## Symptom

A model tester found it, in the area storage and load. With 1 s per fsync no leader was elected. At 384 kbit/s an
emptied gateway never got its first batch.

## Cause

An election takes three writes in sequence, and a batch took longer than the 15 s after which it was discarded.

## Fix

Raft's timeouts grow by three times the measured duration of a slow step, and with each vote that arrives late. A batch
that arrives late doubles the fetch timeout.

## Test

`election_succeeds_if_every_message_waits_for_a_slow_disk` and
`recovery_finishes_if_a_batch_takes_longer_than_the_first_timeout`.

## Cost

Failover is slower while a disk is slow.
