# A removed key ended a valid hold through a cut-off gateway

- **Found by** a model tester of the command fixes, with `removed_key_ends_valid_hold.py`.
- **Symptom.** A gateway that had missed a key's removal took that key's stop. Its `stopped` refusal ended a hold that the other gateways delivered.
  So did its `stale_sequence` after that key's setpoint, if the client reached no other gateway for one renewal.
- **Cause.** A refusal did not say whose command had caused it, so the client had to obey it.
- **Fix.** A refusal names that key, and an acknowledgement lists the current keys with their revision. The client ignores a refusal whose key a later revision lacks.
  Ignoring every refusal with an older revision was rejected: a valid stop at that gateway would no longer end the hold.
- **Tests.** `command_at_a_minority_gateway_ends_a_hold_unless_its_key_has_been_removed`, `refusal_names_the_key_of_the_stop_or_else_of_the_highest_sequence`
- **Cost.** About 70 bytes per operator key in each acknowledgement. A stop that precedes the removal of its key and reaches only a cut-off gateway may end a hold only when the links return.
