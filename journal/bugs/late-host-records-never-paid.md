# Records of 0.1.0 after the upgrade month were in no close

Found by a model tester of the operator's tools.

## How it showed

Four of six sites ran 0.1.0 into the next month. One was paid 135.70 for saved records of 246.81.

## Cause

The close used such records only in period 0, and ignored them in a later month.

## Fix

The file of the upgrade month holds all of them from that month on, because the opening receipt that cancels their masks
is billed there. Adding them to the later month would have made it need files without any way to know that. An older
file with such records is named. The cost: the upgrade month's rating bound does not grow with them.

Test: `old_records_after_the_upgrade_belong_to_the_month_of_the_opening_receipt`.
