# A learned limit of 0 W was never lifted behind a deadband

**Found by.** The model tester "connectors".

**Symptom.** 80 s after a discharge block had ended, the site still wrote 400 W.

**Cause.** A limit's probe was smaller than the inverter's deadband.

**Fix.** A probe below 2% of the rating is replaced by 3% in every fourth turn.

**Test.** `limit_within_a_deadband_is_lifted`.

**Cost and limits.** When the limit has ended, the site delivers 3% of its rating beyond its assignment until the
reading is confirmed.
