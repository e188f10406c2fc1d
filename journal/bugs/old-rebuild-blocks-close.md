# A log rebuild under 0.2.0 made later members `missing`

Found by a model tester of billing.

## How it showed

A site that was added two periods after the rebuild blocked the close of the period before its first start.

## Cause

A rebuild without a revision record never counted as earlier than a period.

## Fix

The last revision without a record is its upper bound.

Tests: `rebuilt_log_does_not_prove_that_a_new_member_has_no_receipt`.

## Cost

None.
