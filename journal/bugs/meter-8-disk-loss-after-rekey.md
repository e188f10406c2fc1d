# A disk loss after a rekey made the history unreadable

Found by a model tester (fleet, cluster).

## How it showed

A site regained 0 of 12 saved records, and was `missing` in the close. The same happened when a site lost its key and its disk together.

## Cause

Each statement holds the key of its predecessor, but only the disk and the old secret held that of the newest.

## Fix

A site gives its neighbors the keys of its newest statements, encrypted to its current secret. One neighbor then suffices after a rekey that kept the disk at first.
For the loss of both, it splits the root of its statement keys among all neighboring sites by XOR.

| Alternative | Why not |
|---|---|
| Encrypt the root to the authority | The treasurer could read every interval, unnoticed |
| A threshold below all neighbors | Fewer than all neighbors would learn the site's energy, which only all together can today |
| Seal the pending receipt again | The gateways may have accepted the first version already |

## Tests

`crates/settlement/tests/site/recovery.rs`: `one_neighbor_opens_the_history_of_a_site_that_has_run_with_its_new_key`.
The older test that expected the loss now also erases a neighbor's share.

## Cost

All neighbors together can read a site's past receipts, and later ones until its next rekey. So can an authority that rekeys the site to a key of its own, which evicts the owner.
That is inherent: an owner who has lost everything can prove only what the authority signs. Such a site files nothing until every neighbor has answered.
A site with one neighboring site has no shares.

[A later fix](key-shares-open-receipts.md) removed that exposure, and replaced the first of those tests.
