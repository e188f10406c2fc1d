# A waiting setpoint was refused while sequences were ahead

- **Found by** a model tester of the cluster, with `waiting_setpoint_refused_in_lead.py`.
- **Symptom.** After a stop from a fast clock, `setpoint --gateways` was always refused for its sequence. So was a line of `setpoint -` that had waited for the gateways' restart.
- **Cause.** A delayed setpoint was numbered above an older command only if a status with the majority had reported it, and never after a refusal. A restarted gateway did not know that command's date.
- **Fix.** A setpoint that was never acknowledged takes the least step above a refusal's sequence if that command is older. The gateway stores the date with the sequence.
- **Tests.** `delayed_setpoint_outranks_only_an_older_command_that_a_refusal_reports`, `first_signed_renewal_outranks_an_older_command_that_a_refusal_reports`, `stored_watermark_keeps_the_date_of_its_command`. I saw all fail without the fix.
- **Real processes.** The script passed once in each variant.
- **Cost.** One optional field in `sequence.json`.

The same tester read two more faults in the code. I saw their tests fail without the fixes, and did not run them on real processes.

| Symptom | Fix | Test |
|---|---|---|
| `setpoint --once` with the default hold was refused, because its earlier date took its lifetime above 30 s | It expires at most 30 s after that date | `backdated_setpoint_exceeds_no_lifetime_limit` |
| A gateway that started with a slow clock dated its stored release too early, so an older delayed setpoint outranked it | It dates the order again after a step forward | `slow_clock_does_not_date_a_release_before_the_setpoints_that_it_follows` |

**Regression.** A model tester of this fix found that the older of two waiting setpoints then won (`older_waiting_setpoint_wins_in_lead.py`, which now passes in 2 of 2 runs), because gateways took its late date for the time
of the command. The request now states that time in an unsigned field (`delayed_setpoint_states_when_it_was_given_only_while_sequences_are_ahead`, `delayed_setpoint_keeps_the_time_at_which_it_was_given`; they need that field, so I did not see them fail).
A gateway that has the setpoint only from the mesh lacks it (`newer_of_two_delayed_setpoints_wins_while_sequences_are_ahead`).
