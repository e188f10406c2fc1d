# Nobody covered an inverter under local control

**Found by.** A model tester of the area "devices".

**Symptom.** The fleet delivered 3.3 MW for a command of 2.4 MW.

**Cause.** A battery that does not operate counted as 0 W.

**Fix.** `device/uncontrolled.rs` gives its metered power, which the site offers as a constant curve. It counts after
the profile's settling time, so that the old reading of a tripped inverter does not delay the cover.

**Test.** `inverter_under_local_control_offers_its_power_and_is_not_idle_after_a_drain`.

**Cost and limits.** Up to 1% of the rating is not covered.
