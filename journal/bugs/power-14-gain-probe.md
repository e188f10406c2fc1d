# Ideal inverters without a profile left the tolerance

**Found** by a model tester (dispatch): errors of several tolerances at a command of zero.

**Cause.** A site at its rating cannot see its gain, so it lowers its setpoint until a reading is no longer clipped. The first step was up to
0.5% of the rating, 50 times the site's share of the least tolerance, and an ideal inverter follows all of it.

**Fix.** The first step is half of that share, or the meter's noise. Later ones are at most four times the excess gain that is already proven.

**Test.** `ideal_inverter_without_a_profile_stays_within_the_least_tolerance_at_its_rating`: the error fell from 0.47% to 0.01% of the rating,
which is one step of the meter.

**Cost.** A high gain behind a noiseless meter takes a few more readings to find.
