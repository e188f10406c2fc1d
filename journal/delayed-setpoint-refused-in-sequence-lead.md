# A waiting setpoint was refused while sequences were ahead

- **Found by** a model tester of the cluster, with `waiting_setpoint_refused_in_lead.py`.
- **Symptom.** After a stop from a fast clock, `setpoint --gateways` was always refused for its sequence. So was a line of `setpoint -` that had waited for the gateways' restart.
- **Cause.** A delayed setpoint was numbered above an older command only if a status with the majority had reported it, and never after a refusal. A restarted gateway did not know that command's date.
- **Fix.** A setpoint that was never acknowledged takes the least step above a refusal's sequence if that command is older. The gateway stores the date with the sequence.
- **Tests.** `delayed_setpoint_outranks_only_an_older_command_that_a_refusal_reports`, `first_signed_renewal_outranks_an_older_command_that_a_refusal_reports`, `stored_watermark_keeps_the_date_of_its_command`. I saw all fail without the fix.
- **Real processes.** The script passed once in each variant.
- **Cost.** One optional field in `sequence.json`.
