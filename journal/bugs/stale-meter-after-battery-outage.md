# A battery outage lost energy that the separate meter had counted

**Found by.** The model tester "connectors".

**Symptom.** After 50 s without an answer of the battery, 4.5 of 18.5 kWh were billed.

**Cause.** The poll that ended after the outage had the meter's registers from its start. Settlement took the next, true
value for a jump.

**Fix.** A device whose registers are more than 2 s old when the other one answers is polled again.

**Test.** `first_reading_after_an_outage_has_current_registers_of_both_devices`.

**Cost and limits.** The first reading after an outage takes one more round trip.
