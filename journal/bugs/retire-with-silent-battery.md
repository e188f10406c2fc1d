# A final receipt needed no meter reading

Found by a model tester (cluster, billing).

## How it showed

`fleet retire` removed a site whose battery did not answer. The close was `final` with 1,155 of 6,817 Wh.

## Cause

A missing reading counted as 0 W.

## Fix

Only readings show that the battery is idle.

## Tests

`crates/settlement/tests/site/recovery.rs`: `retiring_site_is_final_only_after_a_meter_reading`.

## Cost

A site whose battery never answers again needs `--force`.
