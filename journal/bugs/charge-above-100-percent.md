# A level of 100.2% kept a site out of service

**Found by.** A model tester, as a lead.

**Symptom.** Such a reading was invalid, and an idle battery stays at that level.

**Cause.** The driver accepted only 0 to 100%.

**Fix.** Up to 5 points beyond either end count as that end.

**Test.** `charge_slightly_above_100_percent_counts_as_full`.

**Cost and limits.** None known.
