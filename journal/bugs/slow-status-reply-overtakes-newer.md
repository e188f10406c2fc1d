# A command with a slow status reply overrode a newer one

- **Found by** a model tester of the command fixes, with `late_signature_wins_during_sequence_lead.py`. Its fixer found the same for a release and a newer stop, in the code.
- **Symptom.** After a stop from a fast clock, a setpoint whose status reply took over 1.2 s overrode a newer one in half of the trials.
- **Cause.** While sequences are ahead, both commands add a random step to the same sequence, and their dates decide. The slow one cannot have its true date, because it would arrive too old.
- **Fix.** A command that is dated late adds exactly the least step. Gateways then accept it only if no other command has followed the status that it has read, as in a compare-and-swap.
- **Test.** `command_after_a_very_slow_status_reply_outranks_no_command_that_the_reply_omits` replaces the expected failure, which demanded a date that gateways refuse.
- **Cost.** Of two such slow commands, the first to arrive wins, and the other is refused.
