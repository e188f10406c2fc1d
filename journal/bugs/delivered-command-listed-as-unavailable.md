# A delivered command was listed as `unavailable`

**Symptom.** `setpoint 5MW --once` right after `fleet up` was delivered by one gateway and refused by two. `history commands`
showed the refusal.

**Cause.** `fleet up` returned once the best gateway held the command, up to an epoch before the others had the fleet time. And
the export had only the first gateway's outcome, which is wrong after any fault of that gateway.

**Fix.** `fleet up` waits for every gateway of its host. `history commands` merges the gateways' logs, and gives each command its
best outcome.

**Test.** `every_gateway_takes_a_setpoint_as_soon_as_the_fleet_is_up` and
`command_has_the_best_outcome_of_any_gateway_and_no_row_for_a_renewal`.
