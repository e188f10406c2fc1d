# A frozen power register and a miscalibrated level overruled an exact register

**Found by** a seeded test of a model fixer, in 6 of 30,000 seeds.

**Symptom.** Up to 33 kWh of an exact register were replaced by the estimate for good.

**Cause.** A dispute became final when the level agreed with another power within about 15%. A level that is 15% off passed that, and had confirmed the frozen power for the same reason.

**Fix.** That second power calibrates the level. The dispute is revoked if the calibrated level is nearer to the counts than to the power.

**Test.** `frozen_power_that_a_miscalibrated_level_confirms_is_not_billed`.

**Open.** A level that sticks while the power is frozen (`frozen_power_that_a_stuck_level_confirms_is_not_billed`, about 1 in 10,000 seeds). Both then show less than the register,
and agree with it again afterwards. So does a register that counts too fast for that time beside a correct power and level. The energy is marked as an estimate.
