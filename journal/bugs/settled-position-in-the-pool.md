# `--final --previous` paid a kept position twice, or billed no share

**Found by** a model tester of the operator's tools (two finds).

**Symptom.** A member without its file kept 132.87, and the others got the same position again as a `final` pool share.
After a plain close between two forced ones, an absent member was never billed its later share.

**Cause.** The pool was computed without the kept position. A kept line also stated its total as `position`, which the next close took for a lost statement.

**Fix.** A kept line keeps its three columns. A forced close enters a settled position that its evidence does not explain into the pool, and bills a missing member in full on top of it.
If the earlier output does not determine that position per period, `--final` is ignored and the close asks for the file.
The position is rounded to cents, which could move a cent between the others, so a settled rounding stays.

**Tests.** `forced_close_shares_out_no_position_that_its_member_keeps`, `rounded_position_of_a_missing_member_moves_no_cent`,
`forced_close_needs_the_file_behind_a_position_that_lacks_the_end_of_its_period`, `forced_close_bills_a_missing_member_of_which_the_previous_one_knew_no_more`.

**Cost.** A `--previous` file that has lost its column `position` blocks `--final` while one of its members is missing.

A lead that a member of `--previous` without a line loses its `due` was wrong: `member_without_a_part_in_the_period_returns_its_previous_amount` passes without a change.
