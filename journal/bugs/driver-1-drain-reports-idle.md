# `site drain` reported an idle battery at 700 kW

**Found by.** A model tester of the area "devices".

**Symptom.** With a silent FENECON battery, or an inverter under local control, the command printed "the battery is
idle" and exited with 0.

**Cause.** A drain was complete when the offers were zero. No reading was checked.

**Fix.** The status separates the handover from the idle battery. A drain is complete only if the latest poll has
succeeded and reads within 1% of the rating, or within the noise. The command fails 30 s after the handover otherwise.
SIGTERM waits only for the handover, because the exit writes 0 W anyway. An expired watchdog is no proof: two of the
built-in devices then return to their own controllers.

**Test.** `drain_fails_while_the_battery_does_not_answer` and
`inverter_under_local_control_offers_its_power_and_is_not_idle_after_a_drain`.

**Cost and limits.** The command now fails for a battery that is switched off and does not answer. The drain itself
still applies.
