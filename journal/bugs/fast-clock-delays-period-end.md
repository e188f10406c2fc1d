# A fast clock postponed `fleet end-period`

Found by a model tester of billing.

## How it showed

The host was an hour ahead during `--no-publish`. The publication succeeded, and the period continued.

## Cause

Nothing compared a revision's time with the fleet time.

## Fix

A header uses the newest revision that is dated before its end, which includes all earlier ones. So `fleet publish` signs
an empty revision at the fleet time if the newest is dated in a later interval. Headers still depend only on signed times.

Tests: `period_end_from_a_fast_clock_applies_at_its_publication`.

## Cost

One more revision in that case. A forced removal keeps its signed time, up to which unreported energy counts.
