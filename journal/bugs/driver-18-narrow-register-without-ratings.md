# A narrow power register had no limit without model 702

**Found by.** A model tester of the area "devices".

**Symptom.** A site wrote over 700 kW, and its register wrapped at 327 kW.

**Cause.** Only ratings that the device reports were compared with the range.

**Fix.** The enrolled ratings stand in for missing ones, in a site and in commissioning.

**Test.** `narrow_register_limits_the_enrolled_rating`.

**Cost and limits.** None known.
