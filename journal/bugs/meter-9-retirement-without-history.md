# A retiring site was removed before it had its history

Found by a model tester (cluster).

## How it showed

A site that lost its disk during `fleet retire` ended without 12 of its 30 saved receipts.

## Cause

The removal waits for the final receipt, and that did not wait for the fetch.

## Fix

A receipt is final only if the store has no gap, or a current gateway says that it lacks those receipts too.

## Tests

`crates/settlement/tests/site/recovery.rs`: `retiring_site_is_final_only_when_it_holds_its_history`.

## Cost

Such a retirement takes at least one more interval.
