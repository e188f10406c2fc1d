# A site that was absent across the upgrade could not be paid

Found by a model tester of the fleet's tools.

## How it showed

It stayed `missing` with 0.00 instead of 55.64, although its file was supplied. A close of that month without files left
out the time before the upgrade, as `final`.

## Cause

`ledger sign` omitted an empty statement of 0.1.0, and the close required one. Without files, the close could not tell
that the fleet had been upgraded.

## Fix

The file of the month of the opening receipt always says what that receipt has taken over, even if it is nothing. The
manifest records the upgrade, so a member without a file is missing.

Tests: `site_without_an_old_record_in_the_upgrade_month_states_that`,
`upgrade_month_needs_the_statements_of_the_old_records`.

## Cost

A manifest that 0.2.0 has upgraded does not name the upgrade, and neither does the log. But that upgrade is an undated
revision that changes no member, and precedes the weights of the first header. If there is such a revision, the first month
needs the members' files (`month_that_release_0_2_0_has_upgraded_needs_the_statements_too`). A fleet that 0.2.0 created
looks the same if it changed an operator key before its first start. It needs the files once, or one of them and `--final`
(`files_show_that_an_undated_revision_before_the_first_start_was_no_upgrade`).
