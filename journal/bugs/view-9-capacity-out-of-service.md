# Failed batteries raised no alarm

Found by a model tester of the dashboard.

## Symptom

With 9 of 12 batteries cut off, the header was green, and no tile showed the loss.

## Cause

The only alarm was for a fleet without any site in service.

## Fix

Status has a warning, the dashboard a tile, and Prometheus an alert.

## Test

`capacity_that_leaves_service_is_reported_before_its_site_is_listed`, `tests/python/test_dashboard.py` and
`deploy/prometheus/alerts_test.yml`.

## Cost

A drained site is a warning too.
