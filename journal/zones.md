# Zones and their envelopes

## Problem

At a command of 0 MW, ten fuller sites sent their full 10 MW to ten emptier ones, over a cable of which the product knew nothing. A limit must hold
whichever sites are lost, for thousands of nested zones among 100,000 sites. A site holds only its own excerpt of the manifest, and no epoch may grow.
[The manual](../docs/zones.md) has the rules.

## Who splits a limit

All rejected options were rejected on paper.

| Option | Verdict |
|---|---|
| A summed curve per zone, cleared against its limit | It uses a limit best, also when sites oppose each other. But it takes seven lanes per zone in every epoch, and a lost site's counterflow overloads its zone |
| The cap's shares, from a topic per zone | Three zones per epoch: 2,000 zones take 11 minutes, and a site that misses one announcement has nothing for a window |
| Static envelopes in the manifest | No protocol. But each new site changes every entry of its zones, and absent sites' shares are lost: 80% of a limit with a fifth out |
| An envelope per site from the gateway | 400 kB to flood at 100,000 sites, or a routed message to each |
| **A signed plan with two factors per zone and the excluded sites** | About 12 bytes per zone, and only the difference floods. Sites need neither the tree nor the operator's limits |

A factor is the product of `min(1, limit / supply)` along the path. It reaches the tree's maximum flow, and never falls when a site leaves, so the envelopes
of the whole fleet are a floor that the checker can demand. Envelopes follow ratings and not offers, since an offer depends on the charge level.

## When an envelope may grow

| Option | Verdict |
|---|---|
| The least over a window of plans, at each site | Stateless, but a site that restarts has nothing for a window, and the window must suit the slowest inverter of the fleet |
| A lane that counts the sites within the newest plan | One absent site defeats it, and a large fleet always has one |
| **Every gateway tracks a bound per site, and lowers it after the lease and the site's own stop time** | The census already had that time. The same bounds decide `delivered` |

The set of excluded sites changes only between two transitions. Otherwise one returning site every few seconds would restart the timeout of all others.

A gateway that has missed rounds may hold an old plan, while sites that it cannot reach use raised envelopes. Waiting out their stop time after every such
gap would miss P1's deadline, and storing the plan fails with the disk. So envelopes exceed the floor only under a round with most sites, and a gateway resumes once
its round [must have brought that plan](bugs/zone-limit-exceeded-after-blackout.md), or all batteries are idle. Otherwise it waits. Only then do zones idle a fleet that holds the command.

## Islands

Only a site with a zone needs a gateway's lease. But in an island the others would then balance against sites that deliver nothing, until the next offers.
With one rule for all sites, a lease without the majority is zero everywhere, and a site that is given a zone while it is cut off needs no news.

## The zones' powers

| Option | Verdict |
|---|---|
| A masked vector over all zones, as a service of its own | Simultaneous figures, for a second gather with its own masks and faults. Not built |
| Disjoint groups, whose sums the gateway adds up | A parent would add powers of different times, and could show more than its limit |
| **Five zones per topic epoch, each with all of its sites** | It reuses the gather, and each figure is of one instant. It is slow for thousands of zones |

## What failed on the way

| Symptom | Cause | Change |
|---|---|---|
| Limits of 0 W were exceeded by 3 to 3,700 W in 11 of 100 seeds | A field inverter's offset is known only to about 0.05% of its rating | Sites reserve half of a reading's noise, so that small limits hold. The rule accepts 0.1% of the ratings for a lower one |
| A limit stayed `partial` on a fleet that had just been given zones | The census had listed the sites before the revision could have reached them, and nothing caused another | A later round that counts as many sites confirms the list |
| A restarted gateway with a quarter of the sites idled them for 50 s | It assumed the longest stop time for the sites that it had never listed | It uses the timeouts that it has stored |
| Limits of 0 W were exceeded by 2 to 13 kW in 4 of 1,300 seeds from 45001000 | A full, empty or one-directional battery cannot cancel its inverter's offset | None is possible. The rule allows that offset |
| After a blackout, a site that had been cut off flooded its old plan, and its zone delivered 1.9 MW under a limit of 1 MW | A restarted gateway required no version until a plan had spread | Its announcements permit no envelope until it has issued a plan, which they require at once, or has heard another gateway's requirement |
| After a restart of all nodes, 3.6 MW flowed in a zone of 3 MW for 17 s | No node stores a plan. Inverters of sites that stayed down held raised envelopes, and the absent sites got theirs back | A gateway that has run before and finds no plan waits out the stop times, unless every site is present |
| The same after `fleet retire --force` | The site's stop time was dropped with its claim | Growth and delivery wait for it |
| A cut-off gateway called a new limit `delivered` | It judged by the envelopes from before its gap | Only a limit that a round with the majority has applied can be delivered, and a gap resets the bounds |
| A reported zone's power was that of one site | The other sites had envelopes of 0 W, or had failed during the epoch | The selection counts envelopes instead of ratings, and a gateway discards a sum whose round lacks sites |

Three later bugs have their own entries: [blackouts](bugs/zone-limit-exceeded-after-blackout.md), [the offsets of stopped inverters](bugs/stopped-offsets-exceed-zone-limit.md) and
[sums that lack sites](bugs/zone-sum-reveals-remaining-sites.md).

## Results

Unless stated, the build has those three fixes, and not the meter's of `4250f1b7`. The host had a load of 70 to 200 on 32 cores.

| Measurement | Result |
|---|---|
| `--random-faults 47000000-47001999 --zones`, fresh seeds. Half draw field inverters | **No seed breaks `zone_limits`.** That rule accepts 0.1% of the ratings of field inverters, and offsets that no site can cancel. 188 break another rule, and 591 one on a fault's cost |
| Power with a fifth of the sites out for a minute, as a share of a linear program's optimum (`lab/simulator/tests/zones.rs`, three seeds each) | 0.9998 with ideal inverters; 0.94, 0.97 and 0.95 with field inverters |
| Response of 4,000 balanced simulated sites to 12 setpoints, without zones and in 200 | 0.13 to 0.15 s, equal for each setpoint. No zone passes 28% of its limit. Traffic per site rises by 2% |
| The same while they balance, before those fixes | Median 0.15 s in both. **The slowest takes 0.15 s and 0.28 s**, and four setpoints are over 10% slower. One breaks `calm_tolerance` for 0.03 s |
| A lowered limit binds at 40 real sites with ideal inverters, five times, from the summed power of the saturated fleet | 1.2 to 1.6 s, with the relay's timing error at a p99 of 68 ms |
| The same in two earlier runs, on cores that a campaign also used (p99 of 287 and 344 ms) | 1.1 to 2.3 s, and once **3.06 s**, which breaks `zone_limits` by 1.3 kW. In the first run the gateways twice lost their majority just after a limit, and the fleet was at 0 W for 0.7 s. That is not traced. The build before the fixes took 1.5 to 2.1 s at a p99 of 172 ms |
| `privacy audit --observer zones --sites 680` | It passes: 6.22 points against a baseline of 6.02 for an outlier, and 17.59 against 17.97 for all sites. The controls give 0.10 and 7.18 |
| 100,000 sites in 5,000 zones, CPU time | `fleet init` 27 s, `fleet zone set` 1.2 s, `fleet zone export` 0.4 s |

### Why balancing slows the response

A site that ends a step at its envelope has no room for overdrive, and follows its inverter's lag of 50 ms. While the fleet balances, up to 1,245 of the 4,000 sites are there.

| Share of the step at sites that end within a tenth of their step from their envelope | Response |
|---|---|
| Under 1%, in seven steps | 0.14 to 0.16 s |
| 83%, of which 2% have less than a fiftieth left | 0.18 s |
| 17%, 57% and 42%, nearly all with less than a fiftieth left | 0.22, 0.28 and 0.28 s |

Offers that reserved room for a pulse would slow the balancing by that share, and larger pulses at the other sites would need a summed lane. Neither was built.

### The other rules in the random faults

Each failing scenario ran again without its zones. That redraws the losses and changes the powers, so a pass does not prove that the zones are the cause.

| Rule | 45003000-45004999, before the fixes | 47000000-47001999 | Of the first 115 failing seeds of those: failures, and the same rule without zones |
|---|---|---|---|
| Any | 152 | 188 | 115, and any rule in 47 |
| `no_swing` | 81 | 83 | 55, 33 |
| `power_tolerance` | 40 | 75 | 40, 9 |
| `truthful_status` | 30 | 37 | 22, 3 |
| `metered_energy` | 9 | 4, of which 2 also break `restart_counts_energy_once`. With the meter's fixes, only 47000048 failed, by [an error of the checker](bugs/kill-in-a-pause-after-a-meter-reset.md) | 2, 1 |
| `islands_idle` | 2 | 3 | 1, 0 |

| Class | Evidence | Outcome |
|---|---|---|
| The wait of a new gateway majority | 21 of the 31 missed deadlines that need zones are within 12 s of a restart of most gateways | The largest class. Gateways that have not restarted no longer wait. But closing the blackout's excess **probably explains the rise from 40 to 75**. It stays, because a cable's limit comes before the command |
| The majority is lost while the fleet balances. All sites stop, so none cancels a ramp-limited inverter | Read in the traces of 45003015, 45003328, 45003495 and 45004388 | It follows from the rule that no island balances. It is an expected failure |
| The envelopes leave no site to cancel an offset, or one ramp-limited site to follow a reversal | 45003365 and 45003475 | No command avoids it. The checker's deadline and tolerance ignore the envelopes |
| Wrong energy | Six of the first nine were run again, and have a silent battery, a meter's reset or a zero value, at 2 to 245 Wh. Zones expose them, because the rule's tolerance is least for a site that idles at an interval's end | The causes are in the meter, and four of those seeds pass with `4250f1b7`. The other three of the nine were not looked at |
| Wrong status | All 22 have field inverters | Not traced |

## Open

- No fleet of over 4,000 sites has run with zones. A unit test plans 100,000 sites in 10,000 zones.
- The random faults have no timed limits, and no revisions of the zones.
- The lanes do not count a zone's sites, so the initiating gateway still computes a sum that covers too few.
- `survivors_follow` demands the capacity share even of survivors whose envelopes are smaller.
- A gateway that has never heard of one site blocks all growth for 40 s after a change of the initiator. The checker does not excuse that.
- `limit ZONE --clear` accepts an unknown zone, and `limit ZONE` does not say when the manifest's limit is lower.
- `site status` shows neither the zone nor the envelope. Status blames the zones for a shortfall also when a limited zone's sites are merely out of service.
- The checker does not excuse the wait after a restart of most nodes. It still excuses one for a majority with at most half of the sites, also where none is needed.

## Detailed rules

| Part | Rule |
|---|---|
| Envelopes | Each zone passes the lesser of its limit and what its own sites and its children can pass, and scales all of those alike. A site's *envelope* is its rating times the factors of its zones. Together they reach the most that the tree allows |
| Offers and writes | A site clips its offer curve to the envelope, so the clearing gives the rest to the others. It clips every write too, whatever a ramp, a hold, a probe or overdrive asks for |
| Plans | The initiating gateway signs a *plan*: the factors of each zone, and the excluded sites. Nodes flood its difference from the previous one. A site uses it only with the manifest revision for which it was made |
| Voiding | About 2 s later, the announcements require that plan. A site that lacks it then delivers nothing, and a cut-off one stops with its lease |
| Growth | Every gateway tracks the most that each site may still deliver. A plan raises an envelope only if all zones above it have room beside those bounds, so the others have shrunk first |
| Gaps | A gateway that has missed rounds permits no envelope until another gateway has named the plan in force, or it has issued one. It takes the newest plan from the sites, and returns to the envelopes of the whole fleet. Envelopes rise above those only with most of the sites, so most sites know of it |

| State | Meaning |
|---|---|
| `pending` | The earlier envelopes may still be in use |
| `delivered` | It binds at every site, reachable or not. That takes about 6 s plus the longest *stop time* in the zone: a site's revert timeout and its ramp from full power, or 40 s if the gateway has never heard that |
| `partial` | The same, but the gateway has not seen a site since its zone was defined or the gateway has started. If that site has been cut off since before the fleet's first zone, it still balances in its island |

- **The smallest reported zone has 15 sites in service**. In each direction, 15 or none have an envelope, and no envelope is over a third of their sum. The same holds for every difference between the figures
  and the fleet's power, so a small zone also hides its smallest sibling. A zone that is `private` is enforced all the same. [Privacy](../docs/privacy.md#zones) has the measurements.
- The rounds sum five zones a second, or half as many under a cap: 200 zones take 40 s, and 2,000 about 7 minutes. Each power has its age. Do not add powers of different ages.
- The history has a row for each change of a zone's limits, and about one power a second over all zones, which takes up to 2 GB in 400 days.
- Available and sustainable power allow for the limits. Status says when zones hold back the command or the balancing, and so do
  `nexbridge_command_limited_by_zones` and `nexbridge_balancing_limited_by_zones`.
- With the label `zone`, the metrics are `nexbridge_zone_power_watts`, `_power_age_seconds`, `_export_limit_watts`, `_import_limit_watts` and `_excluded_sites`.

| Effect | Size |
|---|---|
| Sites keep a reserve | 2% of the envelope for a measured gain, 5% for an unmeasured one, 0.1% of the rating for the offset, and twice the overshoot |
| An envelope is a site's own | A site that is empty, full, faulty or limited by its owner leaves its envelope unused. Sites in one zone cannot exceed theirs by opposing each other, so they also balance more slowly among themselves |
| An absent site's envelope passes on late | About 30 s after it has become unreachable or drained, plus its stop time, and only while most of the fleet is reachable |
| It returns late too | About 15 s plus the others' stop time, or twice that if another change is under way. Its zone lacks that envelope meanwhile |
| No island balances | In a fleet with any zone, every site moves power only under a lease with the gateway majority |
| A new gateway majority waits | After a gap of 6 s or its restart, no site delivers for 9 s plus the longest stop time, which is 40 s while the gateway has never heard of some site. It does not wait if most sites or most gateways have known the plan in force since their own restart, if one site has known it within 5 s, or if all sites are present and every battery in a zone is idle. After any change of the initiator, no envelope grows for that long |
| A step up to the envelope has no [overdrive](../docs/inverters.md#overdrive) | It takes the inverter's own lag |
| A battery without a revert timer gets no envelope | It delivers nothing in a zone. A slow one uses what it can give up within 40 s |
