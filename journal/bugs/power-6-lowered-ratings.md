# Local use after lowered ratings idled the fleet

## Found by

A model tester of integrity and privacy, on real processes.

## Symptom

A 4 MW site among seven of 1 MW was rerated to 1 MW and charged locally at 4 MW. All other sites idled, and no audit found a culprit.

## Cause

The gateway rejected totals by the current ratings, whereas the audit accepted each site by its highest ones.

## Fix

A gateway judges totals by the sum of the highest ratings, which it computes from the full manifest.

## Tests

`other_sites_cover_a_power_within_an_earlier_rating`.

## Cost

Lowered ratings no longer narrow the totals that a gateway accepts.

## What remains

Sites do not know that sum, so an island without a gateway still rejects such totals and does not balance.
