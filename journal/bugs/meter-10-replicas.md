# Replicas were only in memory, and had gaps

Found by a model tester (cluster).

## How it showed

After a partition and a lost disk, a site billed [8960, 0, 0, 0] Wh for 2,083 Wh in each interval. Either its neighbors had restarted, or a link had been down.

## Cause

Neighbors kept replicas in memory. At an interval's end they got two readings in a datagram, and all readings only in a new session.

## Fix

Replicas are rows of the neighbor's ledger (schema version 3). A site tracks what each neighbor lacks, and sends that reliably whenever the link is up.
It sends nothing before the neighbor has returned what it holds. Replicas that arrive after the start are merged until the intervals are filed.

A site does not wait for absent neighbors before it files: every crash leaves a gap, so one dead site would block all of its neighbors.

## Tests

`crates/settlement/tests/site/recovery.rs`: `replicas_survive_the_restart_of_every_neighbor`, `replicas_are_complete_after_a_link_outage`, `late_replicas_divide_the_energy_that_an_old_disk_has_missed`.

## Cost

One more commit per site and interval, and an acknowledgement per link and interval. Both are counted, not timed.
