# A stalled, time-tagged IEC 104 setpoint ended a newer command

- **Found by** a model tester of the connectors, with `stalled_tagged_setpoint_overrides_client.py`.
- **Symptom.** A tagged 3 MW stalled for 3.5 s, and replaced another client's -2 MW that was given 0.6 s after it.
- **Cause.** The station dated it at the latest time that its N(R) allowed, 1 to 1.5 s after its tag.
- **Fix.** The tag dates it, but not before the newest frame that it acknowledges.
- **Test.** `tag_dates_a_setpoint_within_the_bounds_of_its_acknowledgement`
- **Cost.** A master whose clock is slow has a stalled setpoint dated up to the 0.5 s between frames too early.
- A [later fix](master-clock-misorders-setpoints.md) limits this to stalls that the N(R) shows.
- **Remains.** A setpoint without a tag has only the N(R), which dates it to within 1.5 s.
