# A tripped inverter with a stale power register counted as delivering

**Found by** a model tester of the driver fixes.

**Symptom.** The fleet delivered 2.4 of 3.0 MW without a shortfall in status, and the site billed 9,820 Wh for 1,376.

**Cause.** A device that does not operate offered its reading, and the driver's integrated energy confirmed that reading.

**Fix.** The power that a device had when it stopped operating counts as 0 W until its energy registers or its charge level
confirm it. Integrated energy is no evidence. The integrator withholds a stale power, and adds it if it is confirmed after all.
A fine charge level also shows a frozen meter within seconds.

**Test.** `last_power_of_a_tripped_inverter_is_not_offered_and_not_idle`, `fine_charge_level_shows_a_frozen_meter_without_energy_registers` and
`stale_power_counts_only_if_it_is_confirmed`. The tester's script billed 1,358 Wh for 1,350.

**Cost and limits.** A device without energy registers that goes under local control at exactly its last power is covered only from the
next step of its charge level. If that power ends before the step, its energy is not billed.
