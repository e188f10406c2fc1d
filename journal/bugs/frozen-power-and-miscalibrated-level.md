# A frozen power register and a miscalibrated level overruled an exact register

**Found by** a seeded test of a model fixer, in 6 of 30,000 seeds.

**Symptom.** Up to 33 kWh of an exact register were replaced by the estimate for good.

**Cause.** A dispute became final when the level agreed with another power within about 15%. A level that is 15% off passed that, and had confirmed the frozen power for the same reason.

**Fix.** That second power calibrates the level. The dispute is revoked if the calibrated level is nearer to the counts than to the power.

**Test.** `frozen_power_that_a_miscalibrated_level_confirms_is_not_billed`, which fails without the fix.

**A second cause.** Seed 4105 was taken for a stuck level. Its trace shows a level that jumps against the power as the power freezes, and so hides part of the count.
`frozen_power_that_a_recalibrated_level_confirms_is_not_billed` is expected to fail.

**Tried and undone.** Letting such a jump refute the level fixed that seed. But a routine correction of 0.08 points then revoked the disputes of a register that counted 1.5 times too fast,
and billed 69 kWh for 46 (`recalibration_bills_fast_register.py`, by a model tester of the devices). A larger correction still does that (`correction_of_the_level_keeps_a_fast_register_overruled`).

**Open.** About 1 in 10,000 seeds fails, by 4 to 11 kWh. In `frozen_power_that_a_stuck_level_confirms_is_not_billed`, the level sticks while the power is frozen. Both then show less than the register,
and agree with it again afterwards. So does a register that counts too fast for that time beside a correct power and level, so no rule bills both exactly. The energy is marked as an estimate.

**Why the check stays.** 0.2.0 bills these seeds exactly, because it never overrules a plausible count. That bug is worse: one wrong scale factor misbills every interval, without a mark.
This one needs two other registers to fail together, lasts as long as they do, and is marked.
