# A missing member got its collected debt back

Found by a model tester of the operator's tools.

## How it showed

With `--previous`, 277.93 was due to a member that had paid that sum and was then missing or withheld.

## Cause

Its amount for the whole month was set to zero, and `due` is the difference to the previous amount.

## Fix

A member that is held back keeps its previous amount, so nothing changes hands. `max_owed` includes any known debt
beyond that amount. The cost: its `position` shows that amount.

Test: `withheld_member_keeps_what_an_earlier_close_has_settled`.

A model tester later read that `--final` still reset such a member's earlier amount. It now keeps it too
(`forced_close_keeps_what_an_earlier_one_has_paid_a_missing_member`).
