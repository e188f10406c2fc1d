# A late charge level latched a healthy battery off

**Found by** a model tester of the devices. The fix for [two wrong signs](two-wrong-signs-pass-commissioning.md) had caused it.

**Symptom.** After a reversal of the command, sites with correct signs were latched with `level_moves_against_power`. The same mistake,
found by reading, made commissioning reject a reversed meter: "reverse both --battery-sign and --meter-sign".

**Cause.** Both checks compared the level with the present power. A level may be 90 s late, and then shows the previous direction.

**Fix.** A site latches only if the level still moves against the power more than 90 s after the last opposite or unknown power.
Commissioning ignores the level for the first 90 s of its hold. A level that has followed the power by the same criteria ends the check
for the process, because a gradual recalibration or DC-coupled solar power can mirror the power too.

**Test.** `late_level_does_not_latch_a_battery_off` and `late_charge_level_tells_a_reversed_meter_from_two_wrong_signs`.
`battery_whose_level_moves_against_its_power_is_latched_off` keeps its bound, but now idles first, because a new process cannot know
the earlier power. `mirrored_level_latches_a_new_site_once_no_delay_explains_it` covers that case.
`unmetered_charging_does_not_latch_a_battery_whose_level_has_followed_its_power` shows the end of the check. Such charging still latches
a site that has not confirmed its signs, whose readings equal those of two wrong signs: `known_issue_unmetered_charging_from_the_start`.

**Cost.** An uncommissioned battery with two wrong signs is not latched while the command reverses at least every 95 s, nor in the
site's first 95 s. Commissioning a meter with exchanged registers holds the test power 90 s longer, which is 0.5 points at 1C.
