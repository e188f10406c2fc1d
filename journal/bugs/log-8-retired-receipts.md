# A rebuild lost a retired member's receipts

## Symptom

A model tester found it, in the area cluster. A member that had closed as `final` was `missing` after the rebuild.

## Cause

Sites return their own receipts, and a retired site has no links.

## Fix

From the start of a retirement, gateways keep that site's newest receipt of each period at their entry sites, which list
what they hold in each session. A rebuilt log fetches what it lacks. Storing them in the authority's directory was
rejected: it misses forced and earlier retirements.

## Test

`receipts_of_a_retired_site_survive`.

## Cost

One receipt per retired site and period, on the disk and in the memory of each entry site. Its other receipts remain
only in its own ledger.
