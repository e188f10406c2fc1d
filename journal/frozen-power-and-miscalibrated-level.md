# A frozen power register and a miscalibrated level overruled an exact register

**Found by** a seeded test of a model fixer, in 6 of 30,000 seeds.

**Symptom.** Up to 33 kWh of an exact register were replaced by the estimate for good.

**Cause.** A dispute became final when the level agreed with another power within about 15%. A level that is 15% off passed that, and had confirmed the frozen power for the same reason.

**Fix.** That second power calibrates the level. The dispute is revoked if the calibrated level is nearer to the counts than to the power.

**Test.** `frozen_power_that_a_miscalibrated_level_confirms_is_not_billed`, which fails without the fix.

**A second cause.** Seed 4105 was taken for a stuck level. Its trace shows a level that jumps against the power as the power freezes, and so hides part of the count.
Such a jump now refutes the level, unless the power has reversed in the last 90 s. `frozen_power_that_a_recalibrated_level_confirms_is_not_billed` fails without that. Neither case was run with real processes.

**Open.** 2 of 40,000 seeds still fail, by 4 and 11 kWh. In the one that was traced (`frozen_power_that_a_stuck_level_confirms_is_not_billed`), the level sticks while the power is frozen. Both then show less than the register,
and agree with it again afterwards. So does a register that counts too fast for that time beside a correct power and level, so no rule bills both exactly. The energy is marked as an estimate.

**Why the check stays.** 0.2.0 bills these seeds exactly, because it never overrules a plausible count. That bug is worse: one wrong scale factor misbills every interval, without a mark.
This one needs two other registers to fail together, lasts as long as they do, and is marked.
