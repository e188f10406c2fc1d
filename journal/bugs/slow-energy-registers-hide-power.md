# Slow energy registers hid an overridden battery

**Found by** a model tester of the driver fixes.

**Symptom.** With energy registers that refresh every 60 s, nobody covered a constant override of 800 kW.

**Cause.** `device/freeze.rs` took 5 s of constant energy registers for a contradiction.

**Fix.** A register contradicts the power only after twice its shortest observed refresh period. With an unknown period it does
so only if the power has never changed either, as after a start behind a frozen meter.

**Test.** `slow_energy_registers_do_not_contradict_a_constant_override`.

**Cost and limits.** A site that starts during such an override, with a noiseless power register, has no reading until the first refresh.
