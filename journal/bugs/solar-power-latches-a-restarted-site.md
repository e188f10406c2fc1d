# DC-coupled solar power latched a restarted site off

**Found** by a review of the known issues.

**Cause.** A level that rises during a discharge means two wrong signs, or charging that bypasses the meter. A level that has followed the
power rules out the first, but each process forgot that. So every restart in sunshine could latch a healthy site.

**Fix.** `learned-limits.json` keeps the meter and the two signs with which the level has followed the power. `site clear-latch`, another meter or
another sign forgets it.

**Test.** `unmetered_charging_after_a_restart_latches_only_with_another_wiring`.

**Open.** A new site that first discharges in sunshine has no such evidence: its readings equal those with two wrong signs. Two designs were considered and
not built. Halving the power instead of latching tells the two apart by the slope, but runs a miswired battery against the command for another 95 s. Commissioning could
compare the slopes of a charge and a discharge, but needs about 6 minutes per direction at 20% of a 0.5C battery with a level in whole points.

**Later.** The device can supply the missing evidence. With SunSpec model 160, `dc_source` in its file or `--dc-source`, a rising level never counts.
Two wrong signs then latch only during a charge. Tests: `declared_dc_source_never_latches_a_new_site`, `two_wrong_signs_latch_a_charge_despite_a_declared_dc_source`.
