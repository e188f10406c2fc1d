# A restart after the removal of a key exported power

## Found by

A model tester of dispatch.

## Symptom

Without a command, five sites discharged a steady 2 MW toward a restarted one that stayed idle.

## Cause

The removal dropped the last setpoint, but running sites stayed active. The restarted site had no setpoint and wrote 0
W, while its offer counted.

## Fix

Dropping the setpoint idles the site, as at a start. An idle site also offers no power in an epoch whose initiator has a
setpoint.

## Tests

`removal_of_the_last_setpoints_key_idles_running_and_restarted_sites_alike` and
`site_that_is_stopped_alone_offers_no_power`.

## Cost

After the removal of the key of the last setpoint, balancing pauses until the next one.
