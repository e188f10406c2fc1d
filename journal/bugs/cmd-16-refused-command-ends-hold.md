# CMD-16: a refused command ended the previous hold

- **Found by** a model tester of the clients area.
- **Symptom.** A command during an outage of 0.5 s was refused, and the hold of 3 MW for 10 minutes fell to 0.
- **Cause.** Every command ended earlier holds, except one that exceeded the rating.
- **Fix.** Only a command that may take effect ends them.
- **Test.** `hold_outlasts_a_refused_command_but_no_other`.
- **Cost.** None.
