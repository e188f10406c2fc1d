# A dead site's rating suppressed the shortfall alarm

- **Found by** a model tester of the connectors. Release 0.2.0 has the bug.
- **Symptom.** With a site of 100 MW down, five of 50 kW missed 31% of the command without an alarm.
- **Cause.** The allowance for the meters' noise followed from the enrolled rating, and also excused a command beyond the available power.
- **Fix.** It follows from the reachable sites' rating, and applies only to an attainable command.
- **Tests.** `meter_of_an_unreachable_site_excuses_no_shortfall`, `meter_noise_does_not_excuse_a_command_beyond_the_available_power`
- **Cost.** None.
