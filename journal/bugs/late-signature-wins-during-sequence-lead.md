# While sequences were ahead, an older setpoint won if it was signed late

- **Found by** a model tester of the command fixes, with `late_signature_wins_during_sequence_lead.py`.
- **Symptom.** After a stop from a fast clock, a setpoint whose status reply took 1 s replaced one that was given 0.6 s later, in half of the trials.
- **Cause.** The [previous fix](order-lost-after-sequence-lead.md) compares the setpoints' dates, and the client dated a setpoint when it signed it.
- **Fix.** While sequences are ahead, a setpoint that gets a new sequence has the date of its command. Its lifetime grows by as much, so its expiry stays.
- **Test.** `delayed_setpoint_has_the_date_of_its_command_while_sequences_are_ahead`
- **Cost.** If a gateway finds such a date too old, the client needs another round trip.
- **Remains.** Gateways accept no date that is over 2 s old. A setpoint that is signed again for that reason has the time of signing, and one that waits
  for over about 1.2 s for its status reply is dated too late ([fixed later](slow-status-reply-overtakes-newer.md)).
