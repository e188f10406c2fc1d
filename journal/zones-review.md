# Review of the zones

A model that had not written [the zones](zones.md) read the code of 126cc8ad, and then ran fleets of 12 to 32 real sites and three gateways on one machine.
The ground truth was the power of the harness's modelled batteries, sampled every 0.1 s. They have a first-order lag, and a revert timeout of 2 s or, where
stated, 20 s. The reproductions ran again with the fixes of a6582ee9.

## What broke

| Trigger | Before | After the fixes |
|---|---|---|
| All nodes restart after absent sites' envelopes have passed on. Three sites with 20 s timeouts stay down | 3.56 MW in a zone of 3 MW, for 17 s | Holds. The fleet delivers nothing for about 30 s |
| The same, and the gateways lose their disks | Not run | **Still 3.56 MW for 17 s.** It was [fixed later](bugs/zone-limit-exceeded-after-blackout.md) |
| `fleet retire --force` of a dead site with a 20 s timeout | 3.32 MW in a zone of 3 MW, for 7 s | Holds |
| `limit` directly after that | `delivered`, while 570 kW flowed under a limit of 100 kW for 9 s | Holds. Delivery takes 28 s |
| All nodes reboot but one cut-off site, which then floods its old plan | 1.86 MW under a delivered limit of 1 MW, for 0.4 s, in 1 of 3 runs | Holds in 4 of 4 runs. A unit test covers the race |
| A cut-off gateway gets a limit, after the majority has cleared a lower one | Its status said `delivered`, while 3.8 MW flowed under a limit of 2 MW | `pending` |
| 15 of a reported zone's 16 sites are in inner zones with limits of 0 W | The zone's figure was the power of the remaining site | The zone is private |
| Those 15 sites are killed instead | The same, for 3 s | Gateways do not publish it. Members got the sum until [a later fix](bugs/zone-sum-reveals-remaining-sites.md) |
| `fleet zone import` renames a zone | A delivered limit stopped binding, without a message | It still stops binding, with a warning |
| Two sites with 20 s timeouts are lost 20 s before the `--from` of a limit | 1.27 MW under a limit of 500 kW, until 1.4 s after that time. The state was `pending` | Unchanged. The manual states it |
| `zones.csv` has the parent `fleet` or the limit `none`, as `fleet zone set` accepts them | Refused | Accepted, by a unit test |

Every excess but the stale plan's needed a long revert timeout together with an event that the random faults of the zones do not have:
a revision, a timed limit, or a restart of all nodes within that timeout.

## What held

| Test | Result |
|---|---|
| Five random runs of 270 s with two nested zones: kills, reboots, pauses, partitions in one or both directions, stalled links, reversals and limits. Some have `fleet add` during a partition, and two have `fleet set-ratings` | None of 61 limits was exceeded, each judged from its delivery |
| Gateways with old or empty disks and old manifests, also in a blackout; sites with empty disks and a manifest without zones | No excess |
| An island whose sites then restart, and then lose their disks | It does not balance |
| A site that is paused or stalled for 55 s; a limit that is lowered while a gateway is paused; a new inner zone during a partition | No excess |
| A timed limit through a reboot of all nodes | It binds after the reboot, and expires |
| A schedule with reversals, an offset and a charge target, through a partition and a restart of all gateways (deceb0f1) | No excess |
| A lower limit in the manifest, twice | It binds after 1.4 and 1.5 s |
| Six immediate restarts of all gateways, before and after the fixes | No power is lost. On overloaded cores, one restart cost 3.2 s before and 5.2 s after |
| 113 variants of `zones.csv` and of the sites' zones, and 17 bad files | No number is misread, and each refusal names its cause. A name with a decomposed accent is refused. A row of totals becomes a zone without sites, and a row without its last cell has no import limit |

## Whether the checks can fail

Each mutation of the planner ran against `lab/simulator/tests/zones.rs`, the seeds 770000 to 770039 of `--zones`, or both, before the fixes.

| Mutation | Failing tests, of 8 | Seeds that break `zone_limits`, of 40 |
|---|---|---|
| None | Not run | 0 |
| A bound falls at once | Not run | 6 |
| Every zone has room for growth | 1 | 0 |
| No plan is ever required | 1 | 0 |
| Growth does not wait for an earlier term | 0 | Not run |
| A gap suspends nothing | 0 | Not run |

So the rule can fail, but a short campaign says little about growth and voiding. Without a mutation, three of those seeds break other rules, also after the fixes:
`power_tolerance` in 770003 and 770010, and `truthful_status` in 770036. Their causes were not examined.

## Not tested

- Field inverters, overdrive, holds and `diffuse` on real processes. Only the 40 simulated seeds drew them.
- A timed limit while the clocks disagree, drained sites, two gateway majorities, and a suspended virtual machine.
- More than 32 real sites or three zones, the dashboard and the metrics.
- The figures of the linear program, of 4,000 sites and of the privacy audit, and differences between a zone's figures across revisions.
