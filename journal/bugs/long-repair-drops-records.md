# A long repair of the history dropped new records

**Found by** a model tester of [the repair](history-repair-remainders.md), with `long_repair_drops_records.py`.

**Symptom.** While a history of 4.4 GB was copied, for 5 minutes, the gateway stored 197 of 278 commands.

**Cause.** The copy ran on the only storage thread. Its queue of 1,024 requests overflowed, and the watermark and the outages were not stored either.

**Fix.** The history has its own thread, with a queue of 8,000 records.

**Test.** `blocked_history_costs_no_record_and_delays_no_state` fails with both writes on one thread. With the script, a copy of 177 s now loses nothing.

**Cost.** One more thread per gateway. Records are still dropped, with a warning, if over 8,000 arrive during one copy.
