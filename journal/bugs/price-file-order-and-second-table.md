# Two price files lost rows

Found by model testers of billing and of the connectors, in the code.

## How it showed

A list in local time with the newest row first omitted the earlier of the repeated daylight-saving hours if both prices were equal,
and was refused otherwise. A file with two short tables lost the first if the second had more price columns.

## Cause

The repeated hour was always resolved in ascending order. The header was the line with the most known columns, wherever it stood.

## Fix

The direction of most rows decides the order of the repeated hour. The first line with a time column and a price column is the header,
so a second header is refused as a row.

Tests: `newest_first_list_has_the_repeated_hour_twice`, `first_of_two_tables_is_not_skipped`.

## Cost

None.
