# A grid meter without energy registers counted as not answering

**Found by** a model tester of the connectors, by reading the code.

**Symptom.** Its power was discarded.

**Cause.** The reader decoded a whole sample.

**Fix.** It decodes only the power.

**Test.** `grid_meter_needs_no_energy_registers`.

**Cost and limits.** None.
