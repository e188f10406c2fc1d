# A reversed meter stayed unrecognized at a small site or under regulation

- **Found by** a model tester (devices), with `reversed_meter_is_never_recognized.py`.
- **Symptom.** With `--meter-sign charge-positive`, a battery of 3 kW, or one that changed direction every 33 s, had its discharge billed as charge.
- **Cause.** A count of 1 Wh per reading passed for standby consumption, and nothing was compared until one register had been constant for 90 s.
- **Fix.** Such a count is movement while the power exceeds any offset. With the sign option, the totals across changes of direction decide too:
  one register must lead the integrated power while the other lags it, which no delay produces, and the level must side with the power.
- **Tests.** `reversed_meter_that_counts_under_one_watt_hour_per_reading_is_exchanged`, `reversed_meter_with_the_sign_option_is_exchanged_while_the_direction_alternates`
- **Cost.** A correct meter with a wrongly negated power and a late level can be exchanged until a run in one direction revokes that.
- **Remains.** Without the sign option, or if discharge and charge differ by under 10%, the exchange still waits for 90 s in one direction
  (`reversed_meter_without_the_sign_option_is_exchanged_while_the_direction_alternates`).
