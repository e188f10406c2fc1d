# The last month of 0.1.0 never became final

Found by a model tester of the operator's tools.

## How it showed

A fleet that was stopped before midnight and upgraded after it left the old month `provisional`, even with `--final`.

## Cause

A statement of 0.1.0 was final only with the month's last interval.

## Fix

It is also final once the opening receipt of a later month has taken its balance over. That has no cost.

Test: `site_without_an_old_record_in_the_upgrade_month_states_that`.
