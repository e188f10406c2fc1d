# A `setpoint --gateways` outlasted a stop

- **Found by** a model tester of the clients. Release 0.2.0 has the bug.
- **Symptom.** After a stop and a release during its wait of 30 s, the fleet delivered the setpoint. It also superseded newer ones, and an expired line of a stream ran.
- **Cause.** The client read the clock, and its input, only after the wait.
- **Fix.** It reads both from its start.
- **Test.** `stop_ends_the_setpoints_that_wait_for_the_expiry_of_earlier_ones`
- **Cost.** A line that is written during the wait is held only for the rest of its `--hold`.
