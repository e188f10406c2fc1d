# A rebuild contradicted what an absent site had saved

## Symptom

A model tester found it, in the area cluster. The two copies of a record named different counterparties, and a header
was issued again with other indexes.

## Cause

The rebuilt log took the absence of an acknowledgement or header for proof that none existed.

## Fix

The log records how far each site has returned its receipts. A record of a lost interval goes to the pool only when both
of its sites have returned that interval, or were removed. Only that neighbor's receipt waits. Headers and prices leave
the gateways through entry sites, so the restoration waits for all of those. A new command starts this kind of
restoration, so a log of 0.2.0 replays to the same acknowledgements. A site that lacks a receipt says so, and returns
the older ones.

Issuing headers with indexes of zero whenever most sites are unreachable would have avoided the wait in the reported
run. It was rejected, because a partition just after the leader's last count still breaks it.

## Test

`only_the_neighbor_waits_for_a_site_that_may_have_saved_their_record`, `removal_of_the_absent_site_ends_the_wait` and
`header_that_only_an_absent_entry_site_holds_is_not_issued_again`. The site test that expected the pool as counterparty
now expects the neighbor.

## Cost

An entry site that vanishes together with the gateways delays all settlement after a rebuild, until it returns or is
retired. One that was absent earlier [does not](absent-entry-site-stalls-rebuild.md).
