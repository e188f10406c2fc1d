# Energy registers that counted in the opposite direction confirmed a frozen power

**Found by** a model tester of the energy path, with `opposite_registers_confirm_frozen_power.py`.

**Symptom.** A power register froze in a discharge, and a local controller then charged. The fleet delivered 1.6 MW, and status had 3.0 MW and no uncontrolled power.

**Cause.** The freeze detector compared only the magnitude of the registers' net energy with the power.

**Fix.** The constant power of a battery that the site does not control is frozen if both the energy registers and the level move against it. Exchanged registers or unmetered charging reverse only one of them.
Late registers and a late level reverse both, but only after a change of the power. So the power must date from before the loss of control, or be constant for 90 s, the longest delay of a level.

**Test.** `opposite_registers_and_level_refute_a_power_under_local_control` failed without the fix. `exchanged_registers_or_unmetered_charging_alone_refute_no_power` passes with and without it. The script passes on real processes.

**Cost.** A level in whole points must move by one before the freeze is detected.

**Open.** Without energy registers, a level that rises during a constant discharge also fits charging that bypasses the meter, in which case the power is right. `known_issue_frozen_power_reverses_without_energy_registers` is expected to fail.
