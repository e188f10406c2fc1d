# A paused gateway listed an expiry that the fleet never had

**Symptom.** After a pause or a partition under a hold, a gateway listed "The setpoint expired" and then the same setpoint as new.

**Cause.** It took the expiry of its own copy for the fleet's.

**Fix.** An expiry is listed once a later round holds the command. It has its own time only if the gateway held the command
throughout. Otherwise it is listed if no setpoint has arrived by the second round, with the earliest possible time in its text.

**Test.** `gateway_that_misses_the_renewals_of_a_hold_lists_no_expiry` and
`expiry_has_its_own_time_only_if_the_gateway_has_observed_it`. An older test expected the false event after a pause.

**Cost.** The event appears about a second later.
