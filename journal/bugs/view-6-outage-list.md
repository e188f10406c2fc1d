# The outage list was wrong while marked as current

Found by a model tester of dispatch.

## Symptom

After a trip, the list said for 10 s that all sites were in service. A crash 5 s after `site resume` was `maintenance`.

## Cause

Only the unreachable capacity was compared with the round. A missing site kept its previous cause.

## Fix

The capacity out of service is compared too, and a list that any round has contradicted stays outdated until the next
census. Neighbors report every offline site, and the one that heard from it last decides the cause.

## Test

`crates/gateway/src/view/tests/outages.rs`. Two census tests expected no entry for an offline site, and now expect
`Offline`.

## Cost

A listing has 4 more bytes per site, and an entry per link to an offline site.
