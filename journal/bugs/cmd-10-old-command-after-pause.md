# CMD-10: an old command overrode a newer one after a pause or a switchover

- **Found by** a model tester of the clients area.
- **Symptom.** An old 3 MW replaced a newer -2 MW in three ways: a paused `setpoint -` sent the line in its pipe, a paused station
  served a connection made during the pause, and TCP retransmitted a command of a master's old connection.
- **Cause.** Each command counted from the time at which it was read.
- **Fix.** `setpoint -` dates the bytes that waited through a pause from its start, so the line loses to newer commands and its hold
  may be over. The station's listener closes the connections that waited through a pause. The station refuses a setpoint that is
  older than another connection's, by its time tag or else by the frames that its N(R) acknowledges. It backdates one that waited
  through a shorter pause, or whose N(R) shows a delay that no tag contradicts (`stalled_setpoint_without_a_tag_is_older_than_its_arrival`).
- **Rejected.** Dropping the waiting line would lose a command that is still the newest.
- **Tests.** `lines_that_waited_through_a_pause_date_from_its_start`, `delayed_line_keeps_the_sequence_of_its_time_and_an_expired_one_is_not_sent`,
  `newest_command_wins_and_none_runs_late_or_after_a_negative_confirmation` and `setpoint_of_another_connection_is_older_by_its_tag_or_its_acknowledgement`.
- **Cost.** A line written late in a pause is treated as older than it is. A master that alternates between connections without
  reading them has untagged setpoints refused, and so has one that reads late while another client commands.
- **Remains.** Untagged setpoints on two connections that were sent within about 1.5 s are ordered by arrival.
