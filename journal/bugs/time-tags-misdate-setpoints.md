# IEC 104 time tags misdated setpoints

**Found by** a model tester of the clients, with `earlier_tag_is_ignored.py` and `whole_second_tags_lose.py`.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A setpoint that had waited in its master's queue overrode a newer one | A delay that the N(R) rules out counted as a step of the clock | It is a delay until a later frame or a synchronization shows the step | `setpoints_that_wait_in_the_queue_of_their_master_count_from_their_tags` |
| So did a stalled execution after a prompt selection | The selection's tag was not recorded | It is | `tag_of_a_selection_shows_the_delay_of_its_execution` |
| A newer setpoint with a tag of whole seconds was refused | Its truncation counted as a delay | Such tags show no delay below 1.2 s, and no order within their second | `tags_with_whole_seconds_show_only_a_delay_beyond_their_resolution`, `tag_with_whole_seconds_is_not_older_than_one_of_the_same_second` |

I saw these tests fail without the fixes. The step in `earlier_tag_dates_a_stalled_setpoint_whatever_the_offset_of_the_master_clock` now has a synchronization.
Without one, the first frame after it has the bytes and the time of a queued setpoint, and a refusal is the safer error.

**Real processes.** Both scripts passed once in each variant.

**Cost.** After a master's clock has stepped back by some seconds, its setpoints lose for as long to commands that are at most that much older.
A stall below 1.2 s goes unnoticed on a connection whose tags all have whole seconds.
