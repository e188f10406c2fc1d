# The privacy noise overstated the sustainable power of a part of the fleet

**Found by** the model that limited a dominant site's noise, by calculation.

**Symptom.** In a fleet of 4,000, each site's part has up to 40% of noise. With ten sites in service, 95% of the figure exceeded their energy
in about a quarter of the fleets.

**Cause.** The noise is sized for the enrolled count. It cannot follow the reachable count, or a reader could solve for the secret.

**Fix.** The gateway divides the figure by the growth of the noise's three standard deviations, at most by the noise's bound. The ratings of the sites
that last the whole period have no noise and stay whole. The divisor depends only on figures that status shows. Sites send what they did.

**Test.** `noise_does_not_overstate_the_power_of_an_island_or_a_mostly_drained_fleet`. I saw it fail without the fix. No real fleet of that size was run.

**Cost.** Of 1,000 sites, the figure falls by 0.9% with half in service, 4% with a tenth, and 26% with three. A whole fleet's is unchanged.

[A later change](../sustainable-power.md#the-noise) covers a few sites that hold all usable energy.
