# One owner's reserve halved the sustainable power

**Symptom.** With 20 equal sites near 50%, `--min-charge 80` at one lowered the 60-minute power from 18.1 to 9.6 MW.

**Cause.** All sites stopped counting their energy at the mean of the reserves plus one standard deviation.

**Fix.** The sites [search for the best end level](../sustainable-power.md).

**Test.** `reserve_of_one_owner_lowers_the_figure_by_at_most_that_sites_rating` and
`figure_is_within_a_tenth_with_random_reserves`.
