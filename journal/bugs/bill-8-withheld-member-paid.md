# A forced close paid a withheld member

Found by a model tester of billing.

## How it showed

100.00 was due to a `withheld` member that owed 943.69, and its `max_owed` was 458.47.

## Cause

`--final` released the amount of every defect but `--withhold`. `max_owed` assumed the very rating bound that the claim
had exceeded.

## Fix

Only a missing member is paid under `--final`. `max_owed` is at least the stated debt. It also counts the time since the
period's end, because a returning site books what it finds in the interval in which it stopped.

Tests: `forced_close_pays_a_withheld_member_nothing_and_bounds_its_debt`.

## Cost

A missing member's `max_owed` differs between two runs of the close.
