# A battery with a deadband returned to service most of a minute late

**Found by** a model fixer, in review.

**Cause.** A stuck battery got a pulse beyond any deadband in two consecutive turns of 32, one per direction. Either direction shows its return.

**Fix.** It gets one pulse in 14 turns, in alternating directions. The share of the time with a pulse, which no other site covers, rises from 6.3% to 7.1%. With 16 turns the return took up to 32 s.

**Test.** `stuck_battery_with_a_deadband_returns_within_half_a_minute`.

**Cost and limits.** A slow inverter has longer turns, and a full or empty one follows only every second pulse.
