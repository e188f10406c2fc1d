# While sequences were ahead of the fleet time, older commands won and a stop was lost

- **Found by** a model tester of the command fixes, with `order_lost_after_sequence_lead.py`.
- **Cause.** A stop from a fast clock, and so its release, has a future sequence and date. Until then, clients number commands above it, whatever their time.

| Symptom | Fix | Test |
|---|---|---|
| Of two setpoints in transit, the older one won half of the time | The gateway compares their dates | `older_setpoint_with_a_higher_sequence_loses_while_sequences_are_ahead` |
| A release ended a newer stop | The client does not date a superseded release again | The script |
| A line that had waited for 4 s lost to an older command | It is numbered above a command with an earlier date | `delayed_command_outranks_only_an_older_one_whose_sequence_is_ahead` |
| A stop at a gateway that had missed the release was lost | If only releases with future dates end a stop that no majority has, the gateway dates it after them | `stop_at_an_isolated_gateway_outlasts_an_older_release_that_is_dated_ahead` |

- **Conflict.** Such a release may also have been given after the stop. Its date cannot show that, so the stop wins.
- **Remains.** If the links return only after the release's date, it looks like a later one, and ends the stop.
