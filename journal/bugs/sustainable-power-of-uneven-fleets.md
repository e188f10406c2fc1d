# A dominant site's noise overstated the sustainable power

**Found by** a model tester (clients).

**Symptom.** With one site of 100 MWh and 489 of 20 kWh, 95% of the figure exceeded the batteries' energy in about
every second fleet.

**Cause.** Each site scales its part by a secret of up to 1.2% times the root of the site count, here 27%. That cancels
only among sites of similar size.

**Fix.** The count is at most four times the fleet's capacity over the site's. The sum of squared capacity share times
count is then at most 4, so the total's standard deviation is at most 1.4%, against 0.7% for equal sites. A multiple of 1
would reduce the noise of half the sites of an ordinary fleet, whose privacy was measured with it. The capacities are
those of the manifest: a bound that varied with the reachable sites would let a reader solve for the secret.

**Test.** `variance_of_the_total_noise_is_bounded_for_any_capacities`. In six such fleets of real processes, 95% of each
figure was 84 to 94% of the physical bound.

**Cost.** A site above four times the mean capacity has less noise; its privacy is not measured. The bound assumes parts
in proportion to capacity, so a small island, or a few sites that hold all usable energy, still have more noise.
