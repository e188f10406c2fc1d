# A frozen meter counted as delivering

**Found by.** A model tester of the area "devices".

**Symptom.** Status gave 3.0 MW for a true 2.26 MW, without an alarm or a time limit.

**Cause.** A battery that does not follow its setpoint offers its reading, and nothing compared that with the other
registers.

**Fix.** `device/freeze.rs` discards a power that the setpoint does not explain, that is constant for 5 s, and that
neither the energy registers nor the charge level confirm. The cause is `frozen_meter`. Constant energy registers alone
are no criterion, because a battery that follows its setpoint must stay in service while they stall.

**Test.** `frozen_meter_counts_as_no_reading_until_it_recovers`. The fixture of `controller/report.rs` had 500 kW with
constant energy registers; they now count.

**Cost and limits.** A meter that freezes below 2% of the rating, or at the power that the site keeps writing, is not
detected. Without energy registers, detection takes 2 points of charge.
