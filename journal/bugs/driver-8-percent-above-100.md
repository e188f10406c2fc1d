# A percentage beyond 100 cycled a site in and out of service

**Found by.** A model tester of the area "devices".

**Symptom.** With `WMax` at 30% of the rating, a charge command caused about 30 exits from service in 80 s.

**Cause.** `percent_of` did not limit charging, and the next accepted 0 W ended each refusal.

**Fix.** `percent_of` limits both directions. A refusal that recurs within 30 s lasts for 4 s, doubling up to 2 minutes,
unless the device refuses 0 W too.

**Test.** `percentage_stays_within_100_in_both_directions` and
`device_that_accepts_only_zero_returns_to_service_ever_less_often`.

**Cost and limits.** Such a device returns up to 2 minutes after its repair.
