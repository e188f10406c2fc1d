# A retried older command overrode a newer one

- **Found by** a model tester of the connectors.
- **Symptom.** With requests delayed by 0.8 s, a release lifted a stop that was given and delivered 0.3 s after it. So did 3 MW against -2 MW.
- **Cause.** The client took every `stale_sequence` for a clock error, and signed again with a higher sequence.
- **Fix.** A setpoint's or release's sequence is the earliest fleet time at which it can have been given. The client does not raise it above a
  sequence that is over 0.2 s later. For a sequence that is ahead of the fleet time, gateways report when its command was given.
- **Test.** `command_does_not_overtake_one_that_was_given_while_it_was_in_transit`.
- **Cost.** A client cannot tell a slow request from a slow reply. With replies delayed by 0.8 s, its command is refused if another was given in the 0.6 s before.
- **Second fix.** The first one let a setpoint overtake one that was given within 0.2 s before its request arrived, so that streams could not starve
  it, and any with a sequence ahead of the fleet time. Both delivered an older command, and the stream's next line would replace it anyway. Tests:
  `setpoint_loses_to_one_given_just_before_it_arrives` and `setpoint_loses_to_a_newer_one_while_sequences_are_ahead_of_the_fleet_time`.
  `single_command_is_delivered_while_two_clients_stream` demanded the wrong order after a stall, so it now lets a command that has stalled lose, at most 4 of 40.
- **Third fix.** A model tester found that a retry took the current time as its sequence, and so outranked a command that no reply had reported yet. It is now
  limited to 0.2 s after its own command (`retry_outranks_no_command_that_was_given_during_a_slow_reply`). A superseded release is no longer dated again.
- Sequences that are ahead have [their own entry](order-lost-after-sequence-lead.md).
