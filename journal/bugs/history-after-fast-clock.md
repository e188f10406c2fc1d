# Rows that a fast clock had dated blocked the real history

- **Found by** a model tester of the connectors. Release 0.2.0 has the bug.
- **Symptom.** After a reboot with a clock 30 s ahead, 21 of 34 seconds had no measurement and counted as undelivered.
- **Cause.** Without the fleet time, the gateway stored empty rows at its wall clock's time, and the first row of a second is kept. Such a clock also deleted old rows.
- **Fix.** A measurement deletes the empty rows that lie in its future, and takes them out of the scores. Only a measurement deletes old rows.
- **Test.** `rows_that_a_fast_clock_has_dated_block_and_delete_no_measurement`
- **Cost.** None. The events and commands of that time keep the wall clock's date.
