# A rebuild left a member out of the period in which it had joined

Found by a model, in the code.

## How it showed

A site that joins during a period has no weight in it. If it lost its disk together with the gateways, its new opening receipt started in the next period, and the close took that as proof of no earlier receipt.

## Cause

An opening receipt starts in the first period with a weight, and does not say when it was filed.

## Fix

A rebuilt log starts a site that was enrolled before the rebuild with the period of its enrollment. Its statement for that period says that its receipts began anew, so the close calls it `disputed`.

Test: `opening_receipt_after_a_rebuild_starts_in_the_period_of_the_enrollment`; `receipts_that_begin_anew_after_a_rebuild_are_not_final` covers the close.

## Cost

A member that is enrolled before a rebuild and first starts after it, in a later period, looks the same and needs `--accept`.
