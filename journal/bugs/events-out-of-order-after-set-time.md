# Events were out of order after the fleet time had stepped back

- **Symptom.** `status --events` and the dashboard listed new events before older ones, or omitted them. A restarted gateway could take a released stop for the newest event.
- **Cause.** The history sorted them by fleet time.
- **Fix.** A gateway records each event that it dates before its predecessor, and reads the spans between those in turn. Rowids alone do not do, because a refill inserts old events late.
- **Test.** `events_keep_their_order_when_the_time_steps_back`.
- **Remains.** The export is sorted by time. Steps from before this release or before a repair of the file are not recorded.
