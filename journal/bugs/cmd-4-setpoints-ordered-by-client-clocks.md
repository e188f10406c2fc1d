# CMD-4: clients' wall clocks ordered setpoints

- **Found by** a model tester of the clients area.
- **Symptom.** With one client's clock 60 s ahead, its `REFUSED` 3 MW later overrode another client's newer -2 MW, and a
  newer line of `setpoint -` was dropped as superseded. With right clocks, `setpoint -` printed `REFUSED` and then delivered.
- **Cause.** The sequence was the client's wall clock, gateways accepted any lead, and the outcome ignored that a stream repeats its line.
- **Fix.** A client reads the fleet time before it signs. The sequence is the fleet time at which the command was given, even if
  it is first signed much later. Only during its first 2 s may a command take a higher one, [against concurrent commands](retried-command-overrides-newer.md). Gateways refuse a setpoint whose
  sequence leads by over 5 s. A line that will be repeated is `OUTCOME UNKNOWN`.
- **Rejected.** Trying the wall clock first saves a round trip, but the gateways accept a lead of 5 s, which is CMD-15.
- **Tests.** In `client/tests.rs`: `first_request_has_the_fleet_time_as_its_sequence_and_date`,
  `delayed_line_keeps_the_sequence_of_its_time_and_an_expired_one_is_not_sent` and `line_that_will_be_repeated_is_not_reported_as_refused`.
  In `view/submission.rs`: `sequence_must_not_be_far_ahead_of_the_fleet_time_and_the_highest_sequence`.
- **Cost.** One more HTTP round trip for a client that has had no reply for 10 s. An HTTP client that takes its sequence from a
  fast wall clock is refused.
- **Remains.** A stop is accepted with any sequence. After one from a foreign client with a fast clock, sequences stay ahead
  until the fleet time catches up. Meanwhile setpoints are ordered by their arrival at the majority, and a line that waited through an outage may lose to an older one.
