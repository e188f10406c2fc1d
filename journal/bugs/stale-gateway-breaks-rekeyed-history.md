# A stale gateway's answer made a rekeyed site's history unreadable

Found by a model tester (cluster).

## How it showed

An emptied site that first reached a gateway restored from before its rekey regained 0 of 5 intervals.

## Cause

The site stored the old receipt as its newest, with a wrong key, and a saved row is never replaced.

## Fix

A reply says whether the gateway's log is current. A site adopts a receipt that it cannot decrypt only from such a gateway, and otherwise asks again.

## Tests

`crates/settlement/tests/site/recovery.rs`: `stale_gateway_leaves_the_history_of_a_rekeyed_site_readable`.

## Cost

None.
