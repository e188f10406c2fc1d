# An older setpoint that is signed late wins while sequences are ahead

**Found by** a model tester of the command fixes.

**Symptom.** After a stop from a fast clock, a setpoint whose status reply took 1 s overrode one that was given 0.6 s later, in 14 of 24 trials.

**Cause.** The gateway compares the times of signing, and not the times at which the commands were given.

**Fix.** None yet; the bug is open.

**Test.** `cluster/late_signature_wins_during_sequence_lead.py` in `tests/known_issues`.
