# A superseded hold resumed when the superseding key was removed

- **Found by** a model tester that checked its record of requests, with `superseded_hold_resumes_after_key_removal.py`.
- **Symptom.** A second key replaced a hold of 4 MW, and was removed before the hold's next renewal. The fleet delivered 4 MW again.
- **Cause.** A removal cleared the gateway's highest sequence. [The earlier fix](superseded-setpoint-after-key-removal.md) compares issue times, which a renewal refreshes.
- **Fix.** A removal takes away only the lead of that sequence over the fleet time.
- **Test.** `removal_of_a_key_frees_the_sequences_ahead_of_the_fleet_time_and_no_superseded_hold` replaces the part of a test that expected the cleared sequence.
- **Cost.** A client that numbers its commands with a counter must continue above `highest_sequence` after a removal too.
- **Remains.** A gateway that was down or cut off from the superseding setpoint until its key's removal still accepts the renewal.
- **Regression.** A model tester found that a removed key's setpoint at a cut-off gateway then made it refuse a valid hold for good. Only a sequence that the gateway has had with the majority now stays (`setpoint_of_a_removed_key_at_an_isolated_gateway_supersedes_no_hold`).
