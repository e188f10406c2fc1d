# One gateway's outage left a gap in the exported history

Found by the model that wrote the history, and recorded in `gateway-history.md`.

## Symptom

`history` lacked the time for which the first gateway had been down. Since such time counts as undelivered, its score was
also too low.

## Cause

Each gateway has its own history, and the command read only one.

## Fix

The command merges the `power` and `scores` of all running gateways as streams, and takes the most complete row of each time.
Events and commands are what one gateway observed, so they still need `--url`.

## Test

`other_gateways_fill_only_what_the_first_has_not_measured`.

## Cost

An export reads every gateway.
