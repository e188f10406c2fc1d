# `--final --previous` did not bill an absent member

Found by a model tester (billing).

## How it showed

A member was paid 10.00 for period 0 and then stopped for good. The forced close of the month kept 10.00 instead of 61.53.

## Cause

An earlier fix kept every nonzero previous amount of a missing member, in case that amount came from a file that the new run lacks.

## Fix

A forced close keeps the amount only if its scope has a period in which the member is missing now, and its `position` differs from the one that
this close computes for that scope. A kept amount keeps its scope, so the rule holds across any number of closes.

Tests: `forced_close_bills_a_missing_member_of_which_the_previous_one_knew_no_more`. `amount_from_a_file_survives_several_closes_without_it` guards the earlier fix.

## Cost

The lines of one close can have different scopes. An output of 0.2.0 has no scope, and counts as covering the whole month.
