# An emptied site filed before it had reached its replicas

Found by the model that moved replicas to disk, in the code.

## How it showed

[4200, 0, 0, 0] Wh were billed for 1,000 Wh in each interval, although a neighbor that returned a few seconds later had every reading.

## Cause

The site waited 2 s for its neighbors. Waiting for all of them after every crash would let one dead site block its neighbors.

## Fix

It waits up to 15 s, but only if its store was empty or old, an ended interval lacks a reading, no neighbor has returned one, and a neighbor is absent.
Meanwhile it replicates nothing, because a restart would take those readings for the lost ones. Energy that stays undivided is marked as an estimate.

I first waited an hour. 45 of 400 seeds of `--random-faults --settlement` then failed. In the five that I read, a neighbor was dead for good and others were emptied too.
A site cannot tell such a neighbor from one that will return, so beyond the deadline for saving the two promises conflict.
Until that deadline, both histories give it the same messages. It must file in the first, and a saved receipt never changes, so it cannot divide the energy again in the second. It marks the estimate.

Tests: `emptied_site_waits_for_a_neighbor_with_its_replicas`, `energy_whose_replicas_are_lost_too_is_marked`,
`energy_whose_replicas_are_too_late_is_marked`. `energy_whose_replicas_are_too_late_keeps_its_intervals` is expected to fail.

## Cost

Such a site saves up to 15 s later. A neighbor that returns only older readings ends the wait, and the rest is marked.
