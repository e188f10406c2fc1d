# One absent entry site stalled all settlement after a rebuild

**Found by** the model that fixed LOG-7, as a cost of that fix.

**Symptom.** After `fleet rebuild-log`, no site saved until every entry site had reported. With 144 entry sites and 1% absent, that
is three rebuilds in four.

**Cause.** An entry site that alone reaches the gateways gets headers that nobody else has, and every receipt depends on a header.
The rebuild could not tell such a site from one that had been switched off for weeks.

**Fix.** The log excludes an entry site after 5 s of absence, and the gateways then send it nothing. The other entry sites store that
list, with the newest header and prices at that time. A returning site is served again only after one of them has stored a list
without it. A rebuild awaits all entry sites outside the newest list that it has found, so it finds any later one. The list also
names all entry sites, so the successors of lost gateways await them too.

A model tester showed that this stopped all saving if the other entry sites were down when the excluded one returned. Half of its own
neighbors can now store the list instead, and a rebuild skips an excluded site only once most of those have reported.

| Alternative | Why not |
|---|---|
| Issue a header only once most entry sites have stored it | A site that reaches the gateways alone could not save |
| The same, with a default header for that case | A stored proposal does not show which of the two was signed, and prices and period ends need the same treatment |
| Take the neighbors' word that the site was down | It may have returned while they were cut off |

A site that vanishes less than 5 s before the gateways, or after them, still stalls all settlement. No design can avoid that. In one run, the
site and the gateways' disks vanish together. In another, they are first cut off from all other sites, the site saves one more interval, as it
must, and then they vanish. All remaining nodes see the same in both. A rebuild that issued that interval's header would contradict a saved one in the
second run, so it waits in both, and names the site.

**Test.** `rebuild_does_not_wait_for_an_entry_site_that_was_absent_before_the_loss`,
`neighbors_admit_an_excluded_entry_site_while_all_others_are_down`, `successors_of_all_gateways_wait_for_a_former_entry_site` and
`excluded_entry_site_gets_no_header_until_another_knows_of_its_return`.

**Cost.** Two log entries, and a write at each entry site, per absence. An excluded site that reaches neither another entry site nor half of its
neighbors waits for them. At most a quarter are excluded, and at most half of one gateway's.
