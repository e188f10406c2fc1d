# A pause of under a second made a setpoint override a newer one

- **Found by** the model that tightened the test of streaming clients, in the code.
- **Symptom.** A line or an IEC 104 setpoint that waited for up to 1 s in a paused process counted from the end of the pause.
- **Cause.** Both readers noticed only pauses of over 1 s, although only commands within 0.2 s are concurrent.
- **Fix.** They wake more often, and notice every pause of over 0.2 s.
- **Tests.** `lines_that_waited_through_a_pause_date_from_its_start`, `bytes_that_waited_through_a_short_pause_date_from_its_start`, and the stalled line of `single_command_is_delivered_while_two_clients_stream`
- **Cost.** 20 wake-ups a second in `setpoint -`, and 10 per connection of the station.
