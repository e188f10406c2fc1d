# Estimators, and the leaks that they found

## Problem

The privacy bounds are claims about every estimator, and an audit can run only some. It needs strong
ones, evidence that they work, and no way to overfit.

## Method

Each observer reduces a link's traffic to a few statistics per time window. Ridge regression turns them
into a correction of the baseline estimate, window by window, like a Kalman filter with fitted gains.
Every fleet is scored with a model fitted on other fleets. Fleets have 8 to 16 sites, because a small
fleet favors the observer and the fleets run in parallel.

Ratios are the estimator's RMS error over its baseline's, with seed 1. The controls have 244 sites and
1,230 s of traffic. They predate the likelihood estimator.

| Estimator | No noise | Node masks only |
|---|---|---|
| Mean of the offers | 0.033 | 0.999 |
| Extremes of the offers | 1.000 | 0.539 |
| Link sums and gathers | 0.038 | 0.975 |
| Settlement records | 0.880 | 0.975 |
| Settlement transfers | 0.420 | 0.879 |
| Sizes and times, with one byte leaked on purpose | 0.440 | 0.449 |

Averaging alone does not break large textbook noise in 20 minutes. Its bounded range does.

## Leaks found while building the audit

| Leak | Fix |
|---|---|
| Battery readings follow power writes. A checkpoint that waited for the next event, an epoch that waited for a reading, and a checkpoint that grew after one all showed a wiretap what the control law did | Fixed times and padding. `tests/side_channels.rs` compares runs that differ only in their levels |
| Eight forced settlement attempts averaged the masks down to 0.949 | [Growing masks](mask-scale.md) |
| Readings in whole points left an error of 0.479 points | [A gap in the offset's range](charge-offset.md) |

Fuzzing with authenticated frames found no panic in 674,000 changed frames.

## A model's review

A model that had written neither the masks nor the audit read the masks, every lane, the census and the
status replies, and tried to beat the bounds on simulated fleets. No person has reviewed them. It
broke the key holder's bound twice, of which one is fixed, and found two more leaks, which are fixed.

| Attempt | Result, 1,008 sites and 3,630 s | Now |
|---|---|---|
| Decode the steps of the total stored energy | Initial levels to **3.47 points**, where the audit's baseline had 14.48 | 14.43 |
| Exact likelihood of settlement's offers | 0.977, where linear estimators had 0.998 | 0.992 |
| The same with 30 s intervals | **0.839**, below the bound | 0.991 |
| The same with 2 links per site | 0.967, and 0.965 for the linear one | 0.976 |
| The same with EIA-860 batteries, whose sizes vary widely | 0.973 | 0.987 |
| The same while a member blocks all settlement | **0.470**, below the bound | 0.594: [not fixed](mask-scale.md#blocked-settlement-not-fixed) |

**Steps of the total.** Each site rounded its level to 1/16 point, in order to publish less. That made
it publish more: the total moved in steps of one site's capacity divided by 1,600, and capacities are
public. Matching each change against one or two such steps followed every site's travel to the mean.
This broke no stated bound, because totals belong to the key holder's baseline. The rounding hid
nothing either, since the knots depend on the exact level, so it was removed. The decoder was not
kept, because it has nothing left to match.

**Likelihood.** An offer is a share of the balance plus two uniform masks, so its density is a trapezoid
with steep edges, and one of the credit and debit lanes is always zero. A value near an edge says much
more than it contributes to a mean. This estimator is now part of the audit. Adding all other features
to it makes it worse (0.996), probably because 84 fleets are too few to fit them.

**Sizes and times.** The comparison of runs that differ only in their levels had used no faults. With
kills, pauses, partitions, wipes and rollbacks it found two differences:

- A restarted site waited for its next battery reading before it started a settlement epoch, which moved
  a datagram by 0.3 s in 5 of 640 pairs of runs (12 sites, 60 s). It now waits for the first reading only,
  and none of the 640 shows it.
- Some messages differed by one byte. The simulator updated a site's saved interval for the census at a
  battery reading, which a real site does not do. The differences ended when the simulator was corrected.

Of 240 longer pairs (200 s), 191 are now identical. The other 49 first differ by a timer that fires 1 ms
apart, because another wake-up of the process preceded it.

**No leak found by reading.**

- A dispatch offer is uniform over its lane. The commit and the gather contain the masks of the site's
  other links, so they are uniform too while one other link counts.
- Acknowledgements carry counters and delays. A census carries service state and saved intervals.
  Status has no stored energy.
- Settlement's service and correction lanes depend only on capacity and time in service. The
  discrepancy lane's masks span its modulus.
- Settlement's schedule depends on the manifest and on the protocol's progress, never on an amount.

With the mask and rounding fixes, the full audit (a day, commit `c057f4b`) passes: 0.989 for the key holder
and 0.999 for the wiretap, in 119 CPU-minutes.

**Not tried.** The inner knots of the total are subset sums of the capacities of the sites above and
below the mean. In a fleet of a few tens of sites that should reveal each site's side. Timing below a
millisecond on real processes was not examined either.

## After the move to ratio consensus

The mean and `diffuse` send bounded, decaying masks, so the key holder gained one estimator: the mean share of each
of the first 8 exchanges and of the rest, in both directions, less the fleet's mean times the unmasked capacity lane.

| Fleets, 1,008 sites and 1,830 s | Its ratio | Lowest ratio of any estimator | In the control |
|---|---|---|---|
| Gather, 4 MWh sites among 0.5 MWh ones | 1.000 | 0.997, and 0.982 on the largest fifth, from settlement's 32-exchange clearing | 0.055 |
| The same with `diffuse` on a ring | 0.999 | 0.997 on the largest fifth | 0.169 |

No mask needed a change. The ring was meant as the worst case, but `diffuse` cannot converge there and the fleet
idles, so settlement's control had nothing to show.

A gather's reports travel only from child to parent. Its estimators therefore reach a part of the links, and their
control shows 0.68 where the first release's offers showed 0.03.

**A size leak between gateways.** A header's two indexes were variable-length integers, so a log entry grew by a byte
with the fleet's throughput, which depends on the levels. They now have a fixed length.

## A hostile neighbor, again

The gather withdraws from an epoch that leaves it one counted link, and a unit test showed that with restarts. The audit
now sends real frames: 36 terms overflow every term history, then the claimed start of an epoch advances by 10 ms
until the target admits it. One more hop makes it too old for the other neighbors.

| Level found, of 30 trials, the same in both modes | From the gather | From ratio consensus | After the fix |
|---|---|---|---|
| A gateway leads | 0 | 0 | 0 |
| In an island | 0 | **30** | 0 |
| Control: the target's last link | 30 | 30 | 30 |

The withdrawal covered only the gather. The same epochs start an instance of the mean, or set the rank from which `diffuse`
derives one. The target resets its silent links after four exchanges, the masks decay on the one that remains, and
the running sum converges to its input.

| Option | Verdict |
|---|---|
| Mix only in a gateway's term | Islands would lose `diffuse`, and a site whose other neighbors have all just restarted would still leak. Not built |
| Never reset a silent link | The early masks would stay lost, which spoils every instance beside a dead peer. Not built |
| **Reset the last open link too, if the node had another link up** | Chosen. The mean falls back to the gathered one, and `diffuse` vetoes the instance |

The first four exchanges still go out, and an island's initiator sets the pace, so it could average over far more than
2,880 instances a day. A site now starts at most one instance of the mean per 20 epoch periods, after a burst of 16.
That limit is reasoned; no estimator was run against repeated instances.

## The ratio of the first shares

The control's error on initial levels rose from under 3 to 3.39 points with 64 sites, although no share had changed. Per window it was
16.7, 4.98, 4.99 and 3.39: the estimator had only ever passed with the totals' help, by a margin that any redraw of the losses could
remove. Its features were distances from the mean, and the regression sees the mean only through the baseline's two predictions.

The capacity lane has no mask, so a first share's own ratio estimates the level, with no need for the mean or the peer's link count. With
that ratio, per window and over all windows, the control's error is 0.19, 0.20 and 0.18 points for seeds 1 to 3.

The manual's day with 1,008 sites predates that estimator. These runs have it, and pass. A day costs 22 CPU-seconds per site, so the days are
smaller, and too small to be divided by size. Each figure is the lowest of any estimator.

| Finish | Sites | Duration | Wiretap: error, ratio | Key holder: error, ratio | Its ratio on the smallest / largest fifth |
|---|---|---|---|---|---|
| `gather` | 360 | A day | 16.9, 0.997 | 0.532, 0.995 | |
| `diffuse` | 304 | A day | 16.9, 1.000 | 0.529, 0.985 | |
| `gather` | 1,008 | 3,630 s | 16.8, 0.989 | 0.538, 0.998 | 0.999 / 1.000 |
| `diffuse` | 1,008 | 3,630 s | 16.8, 1.000 | 1.422, 0.998 | 0.999 / 0.990 |

The wiretap's lowest ratio on a fifth was 0.984. The offset's error with readings in whole points was 0.505, 0.499, 0.504 and 0.508.

A day of `gather` with 1,008 sites in 84 fleets, at `a831519` with seed 2, passes too, in 215 CPU-minutes. The wiretap has 17.8 points and a ratio
of 0.989, and the key holder 0.535 and 0.998. On the largest fifth the ratios are 0.988 and 0.986. The same day with `diffuse` was abandoned for lack of CPU time.

## A restart with an empty battery

A restarted site distrusts a reading of 0%, and stayed out of service until a lease counted it. The census showed that extra epoch to a wiretap.

| Option | Result |
|---|---|
| Every restarted site waits for that epoch | Not built. It would slow every recovery |
| Claim the mean of any lease, and the own 0% without one | No leak in 96 seeds at 0 to 3% and at 0%, but one epoch's false mean disturbed the other sites' balancing, and a dispatch test failed |
| **The same, but with no weight in the mean without a lease** | That test passes, and so do the 12 seeds that the side channel test keeps |

The weightless capacity moves to the remainder lane. That lane wraps if over 2 GWh of empty batteries start together, which misstates the capacity in
service until they have a lease.

## The experiments in detail

| `--observer` | Experiment | Control, which the estimators must break |
|---|---|---|
| `link` | 84 [simulated](../docs/simulator.md) fleets of 8 to 16 sites at 20 to 80%, with restarts and link resets. Estimators read sizes and times, a gather's reports, the shares of the mean or of `diffuse`, and settlement's clearings. They are fitted on other fleets than they are scored on | The observers are handed what the masks hide |
| `member` | Sites 5 to 30 points from the mean join 1,000 balanced ones for 16 s, one at a time, and then crash | The held power that the leases state is made proportional to the distance, and the status has the batteries' true stored energy. With `--cap`, the demand has the energy that the site hides |
| `zones` | Fleets with 68 zones of 15 sites balance for 70 s | A sum of a zone's stored energy, and zones of one site |
| `hostile` | A neighbor starts epochs that only its target admits, with and without a gateway | The link is the target's last |

Each writes `report.json`; `link` also plots `errors.svg`. The exit code is 1 if a bound is broken or a control is not. The member's 5 points are a goal, and do not affect it.

`privacy audit --observer member --sites 1000`, on sites that have just joined and are 10 to 30 points from the mean:

| Any member, from | All sites | Smallest fifth | Largest fifth |
|---|---|---|---|
| No totals | 20.8 | 21.2 | 20.5 |
| Stored energy, which gives only the side | 6.4 | 6.7 | 6.2 |
| Sustainable power | 6.3 | 6.6 | 6.2 |
| All totals together | 6.3 | 6.7 | 6.2 |

The goal is 5 points. The error shrinks as a site travels, since fewer distances remain possible; that is not measured.

Every member and every reader of status gets the powers of the [reported zones](../docs/zones.md#what-is-reported). `privacy audit --observer zones --sites 680`, on fleets of
1,020 sites in zones of the smallest reported size. The estimator has three samples of a zone's power, and of its parent's minus its siblings':

| Sites | Baseline | With the zones' powers | Control |
|---|---|---|---|
| One known site per zone is 10 to 30 points from the mean. The baseline knows its side | 6.0 | 6.1 | 0.1 |
| All are at 20 to 80%. The baseline knows nothing | 18.0 | 17.6 | 7.2 |

- The masks of ratio consensus and of settlement are bounded, so each further colluding neighbor learns more. The audit covers a single neighbor. Mass that a site takes back from a failed link shows that neighbor no more than if the link had been down. One that is the only way out of a group of sites learns the group's sum.
- The offset derives from a site's first key. `privacy.json` in the data directory and in backups, and `17.privacy.json` beside a later key, carry it on: keep both private. A site that loses its key and both files draws a new offset. The totals show the difference, and its error falls to 0.37 points (computed).
- Status rounds the sustainable power to steps of one site's share and at most 4%, or of 6% among fewer than 12 sites. Near a mean of 50%, all its figures together, with the stored energy, leave 5 points of error on an average site that joins or leaves among 8 or more (computed). They leave less in a smaller fleet, for a larger site, near empty or full, or for a reader who times the steps under a command. Fewer than 16 sites above 1.5C [break this bound](../docs/known-issues.md).
- Status [rounds the stored energy](../docs/schedule.md#stored-energy) at thresholds that only members can know, and that change when a site joins or leaves. A reader who times its steps has at least 5 points of error on an average site that leaves, from this figure, among 3 sites or more (computed). The thresholds also change at a stop or a restart, and a reader who follows the energy exactly through many of those can average them out.
- A site with over four times the mean capacity adds less noise to the sustainable power, so that the figure stays deliverable. The audit covers no such site.
- A site at a level known by other means, such as 0 or 100%, can reveal its offset for good.
- A wiretap sees when a battery leaves service, to 10 s. For one that ignores its setpoint, that time depends on its level.
- Datagram times are compared in the simulator only. `cargo run --release -p nexbridge-privacy --example compare_capture -- SCENARIO run/capture.pcap` compares its traffic with that of `scenario run --capture`.
- [Integrity](../docs/integrity.md) covers members that lie about their own inputs.
