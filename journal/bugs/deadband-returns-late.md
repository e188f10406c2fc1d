# A battery with a deadband returned to service most of a minute late

**Found by** a model fixer, in review.

**Cause.** A stuck battery got a pulse beyond any deadband in two consecutive turns of 32, one per direction. Either direction shows its return.

**Tried and undone.** One pulse in 16 turns, in alternating directions, took up to 32 s, and one in 14 took up to 36 s. No other site covers a pulse, so more of them cost accuracy.

**Open.** `known_issue_stuck_battery_with_a_deadband_returns_late` is expected to fail.

**Tried and undone, again.** A pulse in every turn passes the test. But a stuck battery shows neither when it will return nor whether it has a deadband. Every battery would then return with 3% of its rating that no site covers,
where now 1 in 16 does. Power outside the command is worse than a late return, for which the other sites cover. A commissioned deadband is probed in every turn.
