# A final close omitted a whole period

Found by a model tester of load.

## How it showed

While the sites still returned old receipts to a rebuilt log, the close paid 200.00 five times instead of 180.19 to
217.35, as `final`.

## Cause

It summed the periods that the gateway listed, and never asked whether they covered the month.

## Fix

`close/coverage.rs` requires that the periods follow each other from the month's start, for gateways and files alike. A
gap is named, and no line is final, even with `--final`. The month's unfinished end is left out with a note while the
month runs, and is a gap afterwards.

Making the gateways refuse until every receipt is back would let one absent site block every close, and would not cover
files.

Tests: `period_that_the_gateways_lack_is_named_even_in_a_forced_close`,
`files_that_end_before_a_past_month_does_are_incomplete`.

## Cost

One request for the status, which gives the fleet time.
