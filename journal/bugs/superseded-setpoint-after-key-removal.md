# The removal of a key revived the setpoint that it had superseded

## Found by

A model tester of the core.

## Symptom

A second key replaced 5 MW by 0 W and was removed. A site that had been cut off returned with the older setpoint, and
the fleet delivered 5 MW for 23 s.

## Cause

Nodes drop the setpoint of a removed key, so that its sequence cannot block others. Any older setpoint was then new
again.

## Fix

For 60 s, gateways state the dropped setpoint's issue time in their signed announcements, and nodes take every setpoint
issued before it as expired. No site delivers without such an announcement. Flooding the dropped setpoint as a marker
was rejected, because the removed key could sign more of them.

## Tests

`removal_of_a_key_revives_no_setpoint_that_it_has_superseded`.

## Cost

One byte per announcement, and seven in that minute.
