# Standby consumption lowered the charge limit without a bound

**Found by** a model tester of the driver fixes, by reading the code.

**Symptom.** After days of idling at a constant charge reading, a site would not charge.

**Cause.** The energy that the meter counted beyond the reading was reserved at the limit, although it never reached the cells.

**Fix.** Readings within 1% of the rating do not add to that reserve.

**Test.** `standby_consumption_does_not_lower_the_charge_limit`.

**Cost and limits.** None.
