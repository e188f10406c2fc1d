# A small site stayed outside the band beside a dominant one

**Found** by a model tester (dispatch): 2.08 points from the mean for good, with one site of 100 MWh and 19 of 0.5 MWh.

**Cause.** The margin for the mean of the secret offsets shrank with the root of the site count. The mean is weighted by capacity, so it had
nearly the whole offset of the large site.

**Fix.** The margin uses the effective site count: the squared sum of the capacities over the sum of their squares. A new lane carries each
capacity times its weight, which cannot overflow.

**Test.** `small_site_reaches_the_band_beside_a_dominant_site_with_the_opposite_offset`.

**Cost.** 4 bytes per sum and per announcement. Fleets of unequal sites balance slightly closer to the mean.
