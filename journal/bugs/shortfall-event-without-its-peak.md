# The events had only the first size of a shortfall

**Symptom.** A shortfall that grew from 1.2 to 21.4 MW was listed as 1.2 MW. If the command changed meanwhile, the end named the
first one, as never met even when the fleet had just met the second.

**Cause.** The detector stored one command, at the start of the alarm.

**Fix.** `view/shortfall_log.rs` follows the peak and the command. The end has the duration and the peak with its command. Each
doubling is an event, so a gateway that crashes has stored at least half of the peak. The step to a command that the fleet meets
within 10 s is left out, or every expiry would be a peak.

**Test.** `shortfall_that_grows_is_listed_with_its_peak_and_its_duration` and
`end_of_a_shortfall_names_the_last_command_that_the_fleet_has_missed`.
