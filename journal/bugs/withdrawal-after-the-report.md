# A site withdrew from an epoch whose total had counted it

**Symptom.** While 100 of 200 balancing sites restarted, power was 30% above the command for 1.2 s. When a partition ended just before an announcement, it was up to 10% off.

**Cause.** Site 55 had one running neighbor, so it reported its sum with one mask, and the total counted it. 0.49 s later another neighbor had restarted.
The next link failure updated the gather's live links, and the site withdrew. Its parent reported again without it, and so passed on no proof. That result had a new
membership digest and did not keep its basis, so nothing implied the proof either. The site stopped charging at 1.37 MW, on which the others relied.
A second site stopped too, but the result omitted that one, and the others took its share over.

**Change.** A node does not withdraw once it has a sum whose only mask is that of its one counted link. The peer already has that sum, so a withdrawal hides nothing.

| Measurement | Before | After |
|---|---|---|
| The restart of 100 of 200 sites, excess | 30.4% | 0.02% |
| Restarts of 20 of 40 sites, seeds 1 to 64: runs over 1% off | 1, by 122% | 0 |
| A partition of 50 of 100 sites for 7.52 s, seeds 1000 to 1079: runs over 1% off | 4, by up to 8.6% | 0 |
| `--random-faults 48100000-48100299`: seeds that break a rule on a fault's cost, and another rule | 39, 5 | 38, 5, none of them new |

No fleet of over 200 sites and no real processes were compared. `node_with_one_link_withdraws_for_a_second_live_link_only_before_its_report`,
`site_with_one_link_keeps_its_power_when_its_neighbors_restart` and `island_that_rejoins_just_before_an_announcement_stays_within_the_tolerance` failed before.
