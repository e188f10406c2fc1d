# CMD-13: a gateway that had missed a release ended holds

- **Found by** a model tester of the clients area.
- **Symptom.** A delivered hold of 40 s lasted 9.8 s.
- **Cause.** Any `stopped` refusal ended the hold.
- **Fix.** The refusal has the gateway's highest sequence and whether it has the majority. It ends an accepted hold only if the stop is
  newer than the setpoint, or the majority has it.
- **Test.** `stop_at_a_minority_gateway_ends_a_hold_only_if_it_is_newer`.
- **Cost.** None.
