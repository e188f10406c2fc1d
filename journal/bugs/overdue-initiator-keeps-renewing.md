# A replaced initiator kept renewing its result

**Found by** a review of the [replacement of an initiator without totals](../initiator-without-totals.md), before its release.

**Symptom.** The initiator's downlink dropped datagrams over 200 bytes, and three of six sites reached only that gateway. The simulated fleet delivered 900 kW of a 600 kW command for up to 48 s.

**Cause.** An initiator renews an old result while a gateway majority acknowledges its datagrams, because it would hear of their terms. This one got the acknowledgements, but not the
longer announcements. So it renewed the shares of the three sites, while its successor gave those shares to the others.

**Fix.** Once an initiator has announced an overdue total, no other gateway counts toward that majority. Its lease then ends before the successor's first result, and the successor renews it for the sites that it reaches.

**Test.** `replaced_initiator_stops_renewing_for_the_sites_that_only_it_reaches` failed before the fix.
