# Wrong dates, counts and layout in the control room

Found by a model tester of the dashboard.

## Symptom

A returning gateway dated outages from its return, and listed a stop at each restart. Settlement read "12 of 11" after a
retirement. A step flashed a shortfall. The 24-hour chart was cut off after a resize, and phones hid the capacity of outages.

## Cause

The census had no times. The event detector started without the stored stop. The census was older than the manifest. A
round can sum readings from both sides of a step. The chart was drawn only on loading, and a style hid the column.

## Fix

Sites report since when they have had their state, and neighbors since when a link is down. A battery's fault is
rounded to the 10 s at which the census shows it anyway. The detector starts from the history. The counts are limited to
the members. Status marks a mixed round as `is_settling`, and the tile says so. The chart is redrawn on a resize.

## Test

`crates/gateway/src/view/tests/` and `tests/python/test_dashboard.py`.

## Cost

A site whose neighbors are all lost or restarted is still dated from the first observation.
