# A retried older command overrode a newer one

- **Found by** a model tester of the connectors.
- **Symptom.** With requests delayed by 0.8 s, a release lifted a stop that was given and delivered 0.3 s after it. So did 3 MW against -2 MW.
- **Cause.** The client took every `stale_sequence` for a clock error, and signed again with a higher sequence.
- **Fix.** A setpoint's or release's sequence is the earliest fleet time at which it can have been given. The client does not raise it above a
  sequence that is over 0.2 s later, unless that one is ahead of the fleet time and so has no known date.
- **Test.** `command_does_not_overtake_one_that_was_given_while_it_was_in_transit`.
- **Cost.** A client cannot tell a slow request from a slow reply. With replies delayed by 0.8 s, its command is refused if another was given in the 0.6 s before.
- **Remains.** During its first 2 s, a setpoint still overtakes one that was given within 0.2 s before one of its requests arrived.
  Without that, `single_command_is_delivered_while_two_clients_stream` would fail at any stall of 0.2 s.
