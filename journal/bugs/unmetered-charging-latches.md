# DC-coupled solar power latched a battery off

**Found by** a model tester (devices), in the code.

**Symptom.** A battery whose level rose during a metered discharge stayed at 0 W until its owner cleared the latch.

**Cause.** During the discharge, the readings equal those of a battery with two wrong signs, which must be stopped. No rule can tell them apart at that time.

**Fix.** They differ at 0 W. A level that rises by two separate points there, later than any delay, ends the latch, and rises are no evidence from then on.
A level that falls during a metered charge still latches.

**Test.** `unmetered_charging_from_the_start_ends_its_latch` replaces an expected failure that demanded no latch at all, on the readings for which
`mirrored_level_latches_a_new_site_once_no_delay_explains_it` demands one. `late_level_or_a_recalibration_ends_no_latch` is the guard.

**Cost.** Such a battery can be out of service for 95 s plus two points of unmetered charging, once per start of its site. One that is full before then needs `site clear-latch`.

**Checked.** `unmetered_charging_from_the_start_ends_its_latch` and `unmetered_charging_at_zero_power_prevents_the_latch` fail without the fix. The guard and
`level_that_falls_during_a_charge_latches_despite_unmetered_charging` each fail without their condition.

**Why the latch stays.** 0.2.0 has no latch, and so passes `known_issue_unmetered_charging_from_the_start`. No rule passes both that test and `mirrored_level_latches_a_new_site_once_no_delay_explains_it`,
whose readings are the same. The old bug is worse: a battery ran against every command, for good, while status showed it as delivering. The latch holds one site at 0 W, names its cause, and lets the others cover.
