# A prompt IEC 104 setpoint lost to an older command

**Found by** a model tester of [the change to the time tags](time-tags-misdate-setpoints.md), with `misdated_prompt_setpoint.py`. That change caused both cases.

**Whole seconds.** A master synchronized with milliseconds and tagged its commands with whole seconds. The synchronization marked the connection's tags
as fine, so their truncation counted as a delay. Now only a command's tag does. `synchronization_with_milliseconds_makes_no_tag_of_whole_seconds_late` fails
without the fix, and the script passes. Its cost, which another model tester showed with `stalled_setpoint_on_a_whole_second.py`: a setpoint whose tag really falls on a whole second, and that stalls
for under 1.2 s, has the same bytes, and overrides a newer command as in 0.2.0 (`stalled_setpoint_on_a_whole_second_shows_its_delay`). The fix stays, because the refusals needed no fault.

**A clock step: open.** A setpoint that has waited 3 s in its master's queue, and a prompt one after an unannounced step back of 3 s, have the same bytes and the same arrival.
One of them must be misdated. The change stays, because the earlier error ran an old command, and this one is a refusal that the master sees.
`setpoint_after_an_unannounced_clock_step_is_dated_at_its_arrival` is the expected failure. It restores the case that the change had taken out of another test.
