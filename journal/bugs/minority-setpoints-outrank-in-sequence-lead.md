# While sequences were ahead, a cut-off gateway's older setpoints won

- **Found by** a model tester of the cluster, with `older_setpoint_wins_after_partition_in_lead.py`.
- **Symptom.** Three undelivered setpoints at a cut-off gateway outranked the majority's newer one when the links returned.
- **Cause.** Sequences that are ahead count commands instead of time, and nodes compare only sequences.
- **Fix.** A gateway without its quorum then refuses new setpoints, as it does without the fleet time. It still takes renewals. Steps that grow with the elapsed time were rejected: the gateways' limit of 5 s would cap them.
- **Test.** `new_setpoint_needs_its_quorum_while_sequences_are_ahead`, which I saw fail with the check disabled.
- **Real processes.** The script passed once.
- **Cost.** Such a setpoint is refused, where its outcome was unknown.
- **Remains.** A gateway notices its partition only after a few seconds (`setpoint_in_an_unnoticed_partition_is_refused_while_sequences_are_ahead`). A stream also adds a step per refused line, and repeats the last (`unaccepted_lines_outrank_no_later_command_while_sequences_are_ahead`).
