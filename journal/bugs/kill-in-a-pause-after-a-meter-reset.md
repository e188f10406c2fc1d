# `metered_energy` demanded energy that only a killed process had read

**Symptom.** `--random-faults 47000048-47000048 --zones`: site 0 states -113 Wh where its battery has moved -256 Wh.

**Trace.** The site's registers start near zero, and count 143 Wh. Its process is paused at 6.7 s, before a periodic store has any of that energy.
The meter is reset at 6.9 s, and counts 33 Wh until the inverter reverts. The process is killed at 52.9 s, still paused.

| Variant | Energy of interval 0, of -176 Wh |
|---|---|
| As drawn | -32 Wh |
| Without the reset | -176 Wh |
| Without the kill, or with the kill after the pause | -162 Wh: the reset destroys the energy since the last reading |
| The pause and the reset 7 s later, after a store | -254 of -343 Wh: the energy since that store is missing |

**Cause.** The 143 Wh were only in the registers, which were reset, and in the process's memory. The next process finds registers that are slightly higher than
the stored ones, as after 33 Wh without a reset. The charge level differs by 0.03 points, and is never billed. That is the [stated limit](../../docs/metering.md) of a reset
at a site that is down: up to 10 s of energy, unnoticed at a nearly new meter. The checker allowed those 10 s before the kill, although a paused process stores nothing.

**Change.** The checker counts them from the start of a pause that lasts until the kill. The product is unchanged.
`site_that_is_killed_in_a_pause_loses_the_readings_since_its_last_store_before_the_pause` failed before, and bounds the allowance from both sides.
