# A stalled IEC 104 setpoint overrode a slightly newer one

- **Found by** model testers of the command fixes, as the remainder of [an earlier fix](master-clock-misorders-setpoints.md).
- **Symptom.** A stalled setpoint overrode another client's that was up to 1.5 s newer, or newer by the whole stall if the master's clock was fast.
- **Cause.** The station took the latest time that the N(R) allows, and compared a tag only with its own clock.
- **Fix.** A stalled setpoint without a usable tag has the earliest time that its N(R) allows, so it is refused where the order is unknown. The station also keeps the
  least difference between tag and arrival per connection, which measures a later stall whatever the clock's offset. A delay that the N(R) rules out shows a step of the clock, and resets it.
- **Tests.** `stalled_setpoint_without_a_tag_is_dated_within_the_concurrency_window`, `earlier_tag_dates_a_stalled_setpoint_whatever_the_offset_of_the_master_clock`. Two rows of other tests expected the latest time, and now expect the earliest.
- **Cost.** A stalled setpoint without a tag may be refused because of a command that is about 0.5 s older. So may one of a master whose tags have whole seconds.

No fix exists without an earlier tag, because the station receives the same bytes at the same times in these histories:

| The setpoint is current, and must win | It is older than another client's |
|---|---|
| The master's clock is 0.6 s slow, or there is no tag, and it has not read the newest frame yet | The setpoint has stalled for 0.6 s |
| The master reads 4 s late | Its clock is 4 s fast, and the setpoint has stalled for 4 s |

The left ones need no fault, so the setpoint counts from its arrival.
