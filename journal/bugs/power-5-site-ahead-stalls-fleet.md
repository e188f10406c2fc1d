# One site whose time was ahead stalled every epoch

## Found by

A model tester of dispatch.

## Symptom

A site that had missed a repair of fleet time held the fleet at 0 W for 40 s, until an audit suspended it.

## Cause

It ignored announcements that looked like replays without declining them, so its neighbors waited on live links.

## Fix

It declines them. That alone left it out for as long as it was ahead, along with neighbors that had only one other link.
It therefore takes the earlier time once most of its neighbors, and at least two, have offered it for 10 s in which no
gateway has signed its own.

## Tests

`site_whose_time_is_ahead_does_not_stall_the_epochs_and_rejoins`.

## Cost

A replayed announcement now costs a signature check.
