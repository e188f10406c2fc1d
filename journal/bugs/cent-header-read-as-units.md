# A price in cents is read as whole units

**Found by** a model tester of the billing fixes.

**Symptom.** `Price (¢/kWh)`, or a unit row `CTS/kWh`, published 12.5 for 0.125. No release has this bug.

**Cause.** The fixes of BILL-11 and BILL-20 accepted the header without its `¢`, and any three capitals as a currency.

**Fix.** `¢` stays part of the column's name, and a currency must be in ISO 4217.

**Test.** `prices_in_a_subunit_are_refused` in `cli/src/prices/file.rs`.
