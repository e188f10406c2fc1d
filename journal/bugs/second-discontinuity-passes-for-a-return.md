# A second reset or replacement passed for a return

**Found by** 40,000 further seeds of the meter's random faults. 49 exceeded their bound, by up to 1.4 MWh, which is five times the rate that the manual gave.

**Cause.** A register keeps its former value until it has counted 9 s at the rating, and the bound of a return grows meanwhile. At a low power,
the value of a further discontinuity could meet that bound in one register, and was billed although no power reading had shown the energy.

**Fix.** If both registers have left their values, a return far beyond the power readings takes both. A zero is no return.

| Failing seeds | Before | After |
|---|---|---|
| 4,000 to 43,999, on which the fix was developed | 49 | 18, by up to 206 kWh |
| 100,000 to 139,999 | 51 | 22, all among the 51 |

**Test.** `second_discontinuity_is_no_return_of_a_single_register`.

## Smaller errors, which idle sites at an interval's end exposed in the simulator

| Error | Cause | Test |
|---|---|---|
| 14 Wh in the wrong interval | The interpolation took the noise of the reading after a silence to have flowed throughout it | `registers_follow_one_step_of_the_power` |
| 227 Wh that never moved | A reset billed what only a late power reading had shown before a reversal | `reset_bills_no_energy_that_only_a_late_power_reading_has_shown` |
| 78 Wh lost | A count after a reset fitted the mean of two power readings worse than a return to a former value of 78 Wh | `count_after_a_reset_is_no_return_to_a_small_former_value` |
