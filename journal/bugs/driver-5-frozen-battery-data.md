# A frozen level with frozen energy registers passed the owner's limit

**Found by.** A model tester of the area "devices".

**Symptom.** A site discharged at its rating to 45.15% with a limit of 46.5%.

**Cause.** The charge filter accepted an increase of 0 Wh at any power.

**Fix.** When both registers keep their values for more than 4 s and two steps of energy, the filter integrates the
power, including that from the start of the stall.

**Test.** `stuck_level_is_unreliable_after_one_and_a_half_points`.

**Cost and limits.** None known.
