# A battery's outage moved energy to the price of its return

Found by a model tester (cluster).

## How it showed

A running site billed [3061, 0, 1214, 0] Wh for [3862, 0, 0, 0] after 25 s without an answer.

## Cause

Only a restart or a pause made the site wait for a reading. An unanswered poll counted as progress.

## Fix

The interval in which the outage began stays open until 25 s after its end. Energy that is found later is marked as an estimate.

A wait of an hour, as after a restart, would break the deadline of 30 s for saving, which the fault tests also check for a site
with a silent battery. A saved position never changes, and the energy is unknown until the battery answers, so no design keeps both promises beyond that deadline.

Tests: `energy_of_a_battery_outage_keeps_its_interval`, `energy_of_a_long_battery_outage_is_marked`.
`energy_of_a_long_battery_outage_keeps_its_interval` is expected to fail.

## Cost

That interval is saved after up to 26 s, with the pool as its only counterparty.
