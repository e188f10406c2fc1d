# Stopped inverters' offsets exceeded a limit of 0 W

**Found by** seed 45004509 of `--random-faults --zones`.

**Symptom.** For 2 s after a gateway's restart, two working inverters exported their offsets of 11 kW from a zone with a limit of 0 W.

**Cause.** The first guess was that no site could prevent that. But the sites were running, and had cancelled those offsets until then. A site without a valid
setpoint is in the state of a stop, in which it wrote exactly 0 W, and that took precedence over its envelope. A real stop would have exported them for as long as it lasted.

**Fix.** A stopped site writes the setpoint nearest to 0 W that keeps its commissioned offset within its envelope or its share of a cap. The checker is unchanged.

**Test.** `stopped_site_cancels_only_an_offset_that_exceeds_its_envelope`. The seed passes too.
