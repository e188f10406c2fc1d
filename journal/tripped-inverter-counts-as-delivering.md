# A tripped inverter counts as delivering

**Found by** a model tester of the driver fixes.

**Symptom.** Status gave 3.0 MW for 2.4 MW, in one run.

**Cause.** Probably `device/uncontrolled.rs` offers the stale reading.

**Fix.** None yet; the bug is open.

**Test.** `devices/tripped_inverter_counts_as_delivering.py` in `tests/known_issues`.
