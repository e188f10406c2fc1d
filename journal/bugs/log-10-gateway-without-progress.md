# A hung or lagging gateway kept its entry sites from saving

## Symptom

A model tester found it, in the area storage and load. 4 of 14 sites saved nothing while their gateway's disk was
frozen, and it reported `running`. A gateway with a backlog did the same.

## Cause

Only the blocked thread could withdraw the route, and any contact with a leader counted as progress.

## Fix

The node's thread withdraws the route after 4 s without a step, and the state is `failed`. A gateway that has applied no
read index for 5 s announces the standby distance.

## Test

`blocked_pool_is_withdrawn_until_its_next_step` and `gateway_that_cannot_apply_the_log_sends_its_sites_to_the_others`.

## Cost

None.
