# A late clearing revealed a position

## Found by

A model tester of integrity and privacy, on real processes.

## Symptom

Two neighbors were offline for 12 s across the end of an interval. One then computed the other's position to within 4 Wh,
although that site had five working links.

## Cause

Both ran the clearing after their other neighbors had finished it, so they reset all other links. On a single link the
masks decay and nothing else hides the input. Ratio consensus had a guard against that, outside the mixer that both use.

## Fix

The mixer itself resets its last open link. A clearing does so whatever the state of the links, because the pool can take
any position. Only a site that is enrolled with a single neighboring site still clears over one link.

## Tests

`site_sends_no_share_once_all_other_links_are_reset`.

## Cost

A site of whose neighbors only one takes part settles that interval with the pool. No bill changes.
