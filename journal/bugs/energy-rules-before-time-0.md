# The energy rules misjudged the energy before time 0

**Found** by a model in the simulator: `metered_energy` and `restart_counts_energy_once` failed for sites whose statements were right.

**Cause.** A site's bill starts at its opening receipt, some seconds before time 0. The rules allowed any part of the net energy until time 0,
up to what the inverter's offset explains. But a site corrects that offset, so its energy can turn back (seed 710168), and the noise of its
readings can exceed a tiny offset (seed 710163).

**Fix.** The simulator records the range of each battery's true energy over the readings before its ledger's first entry, in `openings.csv`.
The rules take the standby energy from that range. It covers a few seconds instead of the whole start-up, and a statement that omits the
standby energy now fails. The limit of that energy also counts the reading noise, and stays zero for an ideal inverter.

**Tests.** `energy_rules_accept_the_standby_energy_of_field_inverters`, and `known_opening_fixes_the_standby_energy_before_time_0` for the strictness.

**Open.** `scenario run` records no such range, and keeps the earlier rule.
