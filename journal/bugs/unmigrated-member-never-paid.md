# A member that never migrated lost its saved earnings

Found by a model tester of the operator's tools.

## How it showed

It was removed after the upgrade and sent its file, but got 0.00 for 60.48.

## Cause

Without a receipt it counted as missing, which dropped its old records too.

## Fix

If the gateways have no receipt of it, its old records are its statement, and are final once it is removed. The cost:
its unsaved balance is not paid, as for a member that 0.1.0 retired.

Test: `member_that_is_removed_before_it_migrates_is_paid_its_saved_total`.
