# The upgrade month's payment ignored the time before the upgrade

Found by a model tester of the operator's tools.

## How it showed

A site that was enlarged after the upgrade got 26,666.66 of 60,000.00 instead of 17,142.86.

## Cause

The payment was divided by weight times the intervals of the log's periods only.

## Fix

The intervals from the month's start to period 0 count too, with the capacities of 0.1.0. That has no cost.

Test: `operator_payment_of_the_upgrade_month_counts_the_time_before_the_upgrade`.
