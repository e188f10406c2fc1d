# A reversed meter billed discharge as charge until its detection

Found by a model tester (connectors).

## How it showed

3,068 Wh of discharge and 8,334 Wh of charge were billed for 11,402 and 0.

## Cause

An exchange corrected only the window since the last gap.

## Fix

A sample holds the net count since the orientation was last confirmed, and an exchange corrects all of it. A replaced meter's orientation is unconfirmed again.
Until a coarse level has made its first step, the owner's sign option stands in for it.

## Tests

`crates/settlement/src/site/meter/exactness_tests.rs`: `exchange_corrects_the_counts_of_outages_and_of_earlier_processes`, `sign_option_decides_the_orientation_until_the_level_has_moved`.

## Cost

The correction gets the price of the interval in which the level shows the direction.
