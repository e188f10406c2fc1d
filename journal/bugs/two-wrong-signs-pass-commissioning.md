# An inverter with the load convention passed commissioning without sign options

**Found by** a model tester of the connectors.

**Symptom.** The battery ran against the command, and status showed it as delivering.

**Cause.** The setpoint and the power agreed, and the exchanged registers passed as those of a reversed meter.

**Fix.** Only the charge level tells the two apart. If the registers move against the power, commissioning holds its test power until
the level moves. A running site latches off when the level has mirrored the power for two points in a row.

**Test.** `charge_level_tells_a_reversed_meter_from_two_wrong_signs` and `battery_whose_level_moves_against_its_power_is_latched_off`.

**Cost and limits.** Commissioning a reversed meter beside whole points of charge takes some minutes more. A device without energy
registers passes commissioning, and like an uncommissioned one runs against the command for two to three points.
