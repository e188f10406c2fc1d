# An auto-ranging power register limited a 1 MW site to 277 W

**Found by.** A model tester of the area "devices".

**Symptom.** The site stayed at 85% of the range that its register had at 0 W. A lead added that one other scale factor
during a boot lifted the limit of a fixed register for good.

**Cause.** The limit waited for any change of the scale factor, which it prevented itself.

**Fix.** Only a power beyond the range tells the two kinds of register apart. A range of at most 10% of the rating gets
a trial slightly beyond it, which ends at a wrapped reading or after 30 readings. The limit is lifted only if the range
grows under power. A larger range cannot be exceeded safely, so the device file has the key `automatic_power_scale`.

**Test.** The tests of `driver/range_limit.rs`.

**Cost and limits.** A fixed register that narrow wraps briefly every 10 minutes. An automatic one whose range at 0 W is
above 10% of the rating needs the key, and so does commissioning beyond the range. The warning names it.

**Tried and undone.** A trial of every range passes `known_issue_automatic_scale_factor_with_a_wide_first_range`, and fails `narrow_register_limits_the_enrolled_rating`.
The two registers read alike below their range, and the trial wraps the fixed one by twice its range, which is 60% of the rating in that test.
