# POWER-10: the simulator's failures with field inverters

**Found by** a model tester, with `--random-faults 710000-710299 --inverters`. 33 of those 300 seeds failed before this change.

| Class | Cause | State |
|---|---|---|
| Misstated energy (710163, 710168) | The rule is wrong, and the sites are exact: 247 Wh for a true 247.4 since the opening reading, and 1,184 for 1,183.2. It assumes that the energy before time 0 has one sign, and that the inverter's offset bounds it. A site that corrects its offset breaks both | The rule is unchanged, because the traces start at time 0. `sites_with_field_inverters_state_their_true_energy` judges both seeds against the battery itself |
| Status too high after a new command (710129, 710187) | On slow links a site takes a share late and gives one up early. A report that replaced the writes for a superseded command omitted that | Fixed: `report_after_a_new_command_keeps_the_delay_of_a_handover_without_counterflow`. It costs nothing |
| Status 1.2% too low (710062) | Probably the report delays the writes of a slow inverter, but does not smooth them by its lag | Open |
| A setpoint arrives before the previous one is reachable (710063, 710123, 710131, 710153, 710188, 710197, all without faults) | The rule gives it no new deadline | No fleet can pass: `setpoints_that_supersede_a_long_ramp_are_late_under_a_central_dispatcher_too` |
| Slow inverters on round trips of 300 ms are 2 to 3% short while they balance (710208, without faults) | The sites measure slightly more than 300 ms, and so use the handover of a degraded mesh | Open. A higher threshold would let slightly slower meshes swing |
| Swings and late recoveries after faults | In the five traces that were read with a killed or paused ramp-limited site, its inverter ramps down for up to 10 s, and nobody meters it | Open |
