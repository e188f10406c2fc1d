# Exact but late energy registers were billed wrongly

- **Found by** a model tester (devices), with `late_registers_are_exchanged.py`. It was a regression since 0.2.0.
- **Symptom.** Registers that were 20 s late counted 18,798 Wh discharged and 12,290 Wh charged. The bill had 26,009 and 5,079 Wh.
- **Cause.** After a change of direction, late registers oppose both the power and the level, which was taken for a reversed meter.
  The rate check allowed only a power that lags the registers.
- **Fix.** The orientation is compared only after the power too has kept one direction for 90 s, and anew when the power starts after 90 s of idling. Across a gap, the level's movement stands in for the power.
  The rate check also accepts counts that are a copy of the integrated power, delayed by up to 63 readings.
- **Tests.** `late_or_staggered_registers_are_not_exchanged`, `late_registers_are_billed_exactly_under_random_loads`, `late_counts_of_a_movement_during_a_restart_exchange_no_registers`
- **Cost.** A wrong rate is corrected no sooner than 64 readings after a start or a gap. Late registers can still be marked as estimates.
- **Remains.** With restarts of the site, 13 of 2,000 random loads are still billed wrongly (`late_registers_are_billed_exactly_across_restarts`).
