# A site that was added during the upgrade could not be paid

Found by a model tester of the operator's tools.

## How it showed

It was `missing` with 0.00 for 46.48.

## Cause

The close required records of 0.1.0 from every member with a weight in period 0.

## Fix

A file says that its ledger has no such records, which is believed if no neighbor states any. That has no cost.

Test: `site_that_never_ran_release_0_1_0_needs_no_old_records`.
