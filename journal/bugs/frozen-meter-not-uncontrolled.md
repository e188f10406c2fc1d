# Status omitted a battery under local control whose readings counted as frozen

**Found by** a model tester that checked its record of requests, with `frozen_meter_not_uncontrolled.py` and `late_registers_hide_local_control.py`.

**Symptom.** The fleet delivered 1.4 MW, and status had 1.0 MW and no uncontrolled power. A freeze was not even detected if the battery then ran in the other direction.

**Cause.** The site reported that it had readings although it discarded them. And a level that moved against the frozen power confirmed it.

**Fix.** Frozen readings count as missing, and such a battery has no watchdog while it reports a fault or local control. Only a level that follows the power confirms it.

**Test.** `site_with_a_frozen_meter_may_deliver_unmetered_power`, `battery_that_was_last_seen_under_local_control_has_no_watchdog` and `level_that_moves_against_a_frozen_power_does_not_confirm_it`
failed without the fix. The first script passes, also with `--charge`.

**Open.** The second script still fails, but status now has the site's rating as uncontrolled. A new, exactly constant power with late registers and a level in whole points gives the readings of a meter that has just frozen,
so the other sites do not cover for it until a register moves. `known_issue_constant_power_with_late_registers` is expected to fail.
