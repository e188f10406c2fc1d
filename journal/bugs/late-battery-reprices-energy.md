# A late battery moved the energy before a crash to another price

Found by a model tester (cluster).

## How it showed

A battery answered 12 s after its site's restart. [3824, 0, 3912, 0] Wh were billed for [7508, 0, 0, 0].

## Cause

The site closed its intervals after 5 s without a reading.

## Fix

It waits for up to an hour. A site without any earlier reading has no unread energy, so it does not wait, and now files its share even if its battery has never answered.

## Tests

`crates/settlement/tests/site/recovery.rs`: `energy_before_a_crash_keeps_its_interval_although_the_battery_answers_late`, `site_whose_battery_has_never_answered_files_its_share`.

## Cost

The deadline of 30 s for saving yields: a site that restarts or pauses while its battery is silent saves when the battery answers.
After an hour it files, so that a dead battery does not block the close, and the late energy gets a later price.

## Why the wait stays

Seed 8500228 (`site_that_restarts_in_a_battery_outage_saves_in_time`) is this cost. A site is killed in interval 0, and restarts with a battery that stays silent until 0.6 s before the deadline. It saves 0.5 s late, and would be later with a longer outage.
Until the battery answers, a history with unread energy in that interval and one without look the same, and a saved record never changes. So either the save is late or the energy gets a wrong price.
0.2.0 passes the seed because it files after 5 s, at the wrong price. That bug is worse, so the fix is not undone.
