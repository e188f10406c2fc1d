# A final close omitted a member

Found by model testers of billing and of the fleet's tools.

## How it showed

A member had no line, the others shared its earnings, and the exit code was 0: with a manifest from the period's start,
after a rebuild during which a new member was down, and for a member that 0.1.0 had retired in the month of the upgrade.

## Cause

The close took the manifest for current if it had the period's weights, took the absence of a receipt in the log for
proof, and ignored the counterparties in statements of 0.1.0.

## Fix

The manifest must have the revision at the period's end, and list every site with a receipt. The log proves an absence
only if it was not rebuilt since the period began or the member joined. Every counterparty of an old statement gets a
line, and is missing without its own.

Tests: `manifest_from_before_the_end_of_the_period_is_refused`,
`rebuilt_log_does_not_prove_that_a_new_member_has_no_receipt`,
`member_that_left_before_the_upgrade_is_missing_without_its_file`.

## Cost

After a rebuild, a new member that has never started is missing until it sends a file or the treasurer passes `--final`.
