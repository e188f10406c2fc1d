# The history's repair missed three kinds of damage

**Found by** a model tester (clients), on real processes. The last two rows were its leads.

| Symptom | Cause | Fix |
|---|---|---|
| After the loss of the last page of `power`, the score was 0.84 instead of 0.99, with 200 s recorded in 170 s | The next measurement took the lost seconds for an outage, although `scores` had them | The repair compares the newest hour with its remaining rows, and stores in `scored_gap` where the counted seconds end. The next measurement starts the outage there |
| A damaged middle page failed every export, without an alarm | Only writes started a repair | Any read requests one, status warns meanwhile, and an export waits for up to 20 s and continues |
| A damaged root page or header cost all rows | SQL reaches leaves only through them | `pages.rs` decodes the leaves that SQL cannot reach. Column types identify the table |
| `history` printed a CSV error | The merge failed on the empty export before the gateway's error was read | The gateway's error comes first |
| Hours of a lost page of `scores` were missing | Nothing computed them | The repair replays `power` for every missing hour |
| A failed write changed `is_command_known` | It reset the newest measurement's count of unreachable sites | The count changes only with a committed write |

**Rejected.** A check at every start would read up to 5 GB before the gateway serves. Recomputing the newest hours from the remaining
rows would replace true scores by undelivered time. SQLite's recovery extension is not in the bundled library.

**Tests.** `history/tests/damage.rs` and `failed_merge_reports_the_first_gateways_error_or_else_its_own`. They replace three expected
failures, and I saw each test of a fix fail with that fix disabled. The tester's three cases pass on real processes. There, 400,000 rows were repaired and exported in 3.5 s.

**Cost.** A read can now start the copy, which delays the gateway's other writes. The file has one more table, which 0.2.0 ignores.
Freed pages are zeroed. The end of the counted seconds is derived from their number, so it is early if they had an idle outage.
A restart within the last lost second counts that one twice.

**Open.** Run on a nearly full tmpfs: a file that takes new rows stays in use with a warning. Any other is replaced by an empty one, now with
a warning too, and only the damaged file has the old rows (`repair_on_a_full_disk`). A copy in place would risk the only readable rows.
