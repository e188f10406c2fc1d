# A returning gateway did not list the stop in force

**Found by** a model tester of the status fixes.

**Symptom.** A gateway was down during a release and a second stop. Its events listed only the first stop.

**Cause.** The event detector compared only whether the fleet was stopped.

**Fix.** It compares the sequence of the stop.

**Test.** `returning_gateway_lists_a_stop_whose_preceding_release_it_has_missed`.

**Cost.** A stop of a stopped fleet is an event too.
