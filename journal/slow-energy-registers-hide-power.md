# Slow energy registers hide an overridden battery

**Found by** a model tester of the driver fixes.

**Symptom.** The fleet was over 1% off for most of 25 s, in one run.

**Cause.** Probably `device/freeze.rs` discards a correct reading.

**Fix.** None yet; the bug is open.

**Test.** `devices/slow_energy_registers_hide_power.py` in `tests/known_issues`.
