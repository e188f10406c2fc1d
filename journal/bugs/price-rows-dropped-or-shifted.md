# Price rows were dropped, shifted or saturated

Found by a model tester (billing).

## How it showed

1. A newest-first list with one row in the repeated hour started that price an hour late.
2. Rows above the selected header were dropped.
3. `--from 9999-01-01T00:00Z` published a price for the last representable interval.

## Cause

One direction for the whole file selected the hour, any lines above the header counted as a title, and the interval index saturated.

## Fix

The nearest other row gives the direction of each repeated hour, which is then resolved in ascending order. A line above the header with a time and a number is refused, and so is a time after the last interval.

Tests: `order_of_the_rows_does_not_move_the_repeated_hour`, `price_rows_above_the_header_are_refused`, `time_after_the_last_interval_is_refused`.

## Cost

A title line with both a time and a number in cells of their own is refused.
