# Local control at the last power was neither covered nor billed

**Found by** a model fixer, in review of the fix for a tripped inverter's stale power.

**Symptom.** A device without energy registers kept its power under local control. The site counted it as 0 W until the charge level moved, and dropped that energy if the power changed first.

**Cause.** The driver reported local control and a trip in the same way, so the site doubted the unchanged power of both.

**Fix.** A fault of a device file can have `local_control = true`, as the built-in files now do. If no other fault is active, the inverter runs and its power is believed. The general check for a frozen meter still applies.

**Test.** `local_control_at_the_last_power_is_offered_without_energy_registers`, `local_control_is_reported_only_without_another_fault`.

**Cost.** An owner's own device file needs the key. Without it, the readings equal those of a trip.

**Checked.** Both tests fail without the fix.
