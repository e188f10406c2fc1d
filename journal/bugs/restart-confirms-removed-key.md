# A restart made a removed key's undelivered setpoint end a valid hold

- **Found by** a model tester of the cluster, with `removed_key_ends_hold_after_restart.py`.
- **Symptom.** A cut-off gateway took a removed key's setpoint and restarted. It then refused every renewal of a valid hold.
- **Cause.** It counted its stored sequence as one that it had held with the majority.
- **Fix.** It also stores the last sequence that it has held with the majority.
- **Test.** `restart_confirms_no_setpoint_that_a_removed_key_has_given_without_a_majority`, which I saw fail without the fix.
- **Real processes.** The script passed once.
- **Cost.** One optional field in `sequence.json`.
