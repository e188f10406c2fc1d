# Wrong energy was billed without the estimate mark

**Found by** a model fixer, with a new check in the seeded test of meter faults: 463 of 5,000 seeds had an unmarked minute with an error above about 8 s at the rating, up to 77 kWh with all readings present.

**Cause.** An interval was marked only after a register had been overruled or a window had failed. That takes two steps of the charge level, which is minutes with a coarse one,
and a stalled register was not compared at all.

**Fix.** `discrepancy.rs` compares the bill with the power readings, independently of all verdicts. It changes no amount. An unmarked stretch with all its readings therefore differs from them by at most
twice 15 s at the rating, plus their accuracy. The largest unmarked error of two minutes in 8,000 seeds is now 20 s at the rating.

**Test.** `random_faults_mark_every_interval_with_a_large_error`.

**Cost.** An exact register is marked too while the power register is frozen, or while it is over 15 s late.

**Open.** Within the accuracy of the power nothing can be decided. A register that is 8% fast gives the readings of an exact one whose power and capacity are 8% low
(`register_whose_rate_is_within_*`). One that stops at 2% of the rating gives those of an idle battery with an offset and self-discharge (`stall_within_the_offset_of_the_power_is_billed`).
Commissioning accepts both of the latter devices, so a mark would stay on every interval of a correct bill.

**Checked.** `random_faults_mark_every_interval_with_a_large_error` fails without the fix.
