# An emptied site dispatched at its old rating while it caught up

## Found by

A model tester of the core.

## Symptom

With 150 revisions to replay over slow links, a site whose rating had been lowered to 100 kW delivered 2.4 MW for 32 s.

## Cause

Nothing told a starting site that its manifest was old.

## Fix

It offers no power until it has the revision that the gateway announces, as [the entry on removed
keys](trust-4-emptied-node-trusts-removed-key.md) describes.

## Tests

`emptied_site_offers_no_power_until_it_has_the_gateways_revision`.

## Cost

The site stays out of service for one round trip per missing revision.
