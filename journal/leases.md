# One rule for switching between results

## Problem

A site's power is its share of the command plus a balancing flow. The flows reach gigawatts and cancel only while all sites
use the same result. The first release applied some results on arrival and dropped others on local timers, with modes for five
fleet sizes. On slow meshes those instants were seconds apart: 180 MW became 233 MW in a partition, and 200 sites swung
by 9 MW after losing their gateways. Any site could also forge a result.

## The invariant

Each result clears to its target. If every site delivers the same weighted mean of results and of zero, the sum is that mean
of the targets. So the weights may depend only on shared time and on announcements, and silence must have a scheduled meaning.

No rule can keep that at every instant. A cut leaves the two sides unsure which announcement crossed last, and a dead site's
flow is missing until the news has spread. The design makes the sum exact without a fault, keeps it between zero and the command
when only gateways are lost, and prefers a shortfall to a double delivery once 3 s have passed.

## How long a lease lasts

These were reasoned, and only the last was built.

| Option | Why not |
|---|---|
| It ends a fixed time after its epoch's start | One stalled epoch idles the fleet, or the lease is so long that takeovers wait 4 s |
| Each announcement renews it for 1.3 s, and takeovers always wait for its end | Never overlaps, but 0.35 s of lateness drops a site, which a loaded host or a burst on a bridge exceeds |
| **Renewed for at least 2.6 s. A takeover waits for the end only if that is later** | In use. On a fast mesh the two sides of a split can overlap briefly: 256 of 180 MW for 0.2 s |

A successor does not renew its predecessor's lease, since it may be in the minority. On mobile links a lost initiator
therefore costs a gap of a few seconds. The old initiator renews until it has a result without a majority, which overlapped the
successor's first lease (227 of 180 MW) until the successor waited. Two durations of its own first epochs left 3 s at 0 W and a recovery of 10.6 s, so it
now waits a period and three of the old latencies from the epoch that it missed: 9.0 s.

## What failed on the way

Campaign figures are failing seeds of the first 600, with round trips of up to 100 ms.

| Finding | Change | Effect |
|---|---|---|
| A counted site missed the hop-by-hop proof that it was counted, and delivered nothing for a lease | A site infers it if the result keeps its whole basis or has an unchanged membership digest | Power rules: 37 to 8 |
| Under bursts, sites with one working link withdraw from an epoch, and each omission was a step | A small loss needs a second epoch 1.3 s later. I had expected the wait for the revert timer to replace the old debounce; it is 0.4 s too short | Not measured alone |
| The first setpoint switched full flows on as it spread: 9.65 of 9 MW after 0.3 s | Idle curves have no flow | No transient, but see below |
| A lease that started exactly at its predecessor's end was a gap at some sites and none at others | A margin of half the final ramp | Removed swings without any fault at 300 ms |
| My first fix for that cancelled the final ramp on the successor's arrival | Arrival is no common instant, so it was reverted | |
| A site that briefly followed another site forgot the gateway's epochs that counted it | It keeps them | 800 sites on mobile links, partition: 1 to 4 of 4 seeds hold P1 |
| Reports that assumed one history at all sites showed 90 of 180 MW after a merge | A site reports its scheduled power at the epoch's start | |
| Under loss bursts, epochs of 4,000 sites took 1.5 s and stretched every lease, although announcements still took 0.25 s. Each result also omitted a few live sites, so each was a delayed step | The mean age of announcements limits the latency, and such noise ramps | Simulated median recovery from a kill: 6.8 to 3.3 s, both changes together |
| A gateway that had started isolated without a time ignored a worse-ranked one for ever. 2 of 10,000 seeds stayed at 0 W | It ends its term when it cannot sign | |
| A ramp's first step was a jump in the reported power, which fell on the report's instant at one latency | Reports use weights without jumps | |
| On 24 real machines, stalls omitted up to a few hundred of 10,000 live sites from single epochs, each a glitch of 1 to 4% | A loss of under 5% needs a second epoch | Not measured on those machines |
| Nested interpolation peaked at 1.25 times the slope | Each ramp takes its weight from the oldest | Model, three sites: 1.44 to 1.31 tolerances |

## Starting from zero

Fleet model, command zero, 200 sites, first three seeds. A central dispatcher needs 41, 49 and 36 s.

| Start | Balance time (s) | Largest error with 3 sites (tolerances) |
|---|---|---|
| Under the slew budget | 69, 89, 67 | 0.9 |
| 6 s, at up to twice the largest forced change | 47, 57, 41 | 2.7 |
| 4 s, at up to 8 times | 46, 56, 40 | 9.5 |

In use is 6 s at up to that change itself, which fell from 0.8 to 0.6 tolerances. On 4,000 real processes 6 s gave errors of 1.1
to 2.2 tolerances, because 375 ms steps are large and 4,000 writes queue. The time now grows with the root of the step
interval. Simulated, 4,000 sites balance in 50 s, against 48 s with the old step and 38.5 s centrally.

## Swings on slow links

A lost site's counterflow is missing for a period, a link timeout, a gather and a flood: 3.2 to 5.7 s at round trips of 300 ms.
I expected the issuer's waits to be most of that. They are not. Of the 313 seeds below 1,000 with round trips from 200 ms:

| Variant | Seeds that break `no_swing` |
|---|---|
| Before | 41 |
| A second epoch only after known bursts, and a shorter wait for the lease | 35 |
| The same, with takeovers on arrival | 37 |
| No second epoch, almost no wait, on arrival | 27, and 3 miss the deadline |
| No counterflows | 0, and 4 miss P2's deadline |

P1 states the range for links slower than mobile ones, and P2 is promised only up to mobile ones. So a site with round trips above
300 ms offers no counterflow. The cost is real: 200 such sites under a constant 9 MW were still 2.6 points from the mean after 950 s.

| Not in use | Why |
|---|---|
| A second epoch only after known bursts | A mesh's first burst then moves power, which a test caught |
| An alarm that any site floods (reasoned) | A burst of 1 s looks like a crash, and a large mesh still needs over 3 s |
| Flows between neighbors, which end with their link (reasoned) | They need no flood, but tell the neighbor the charge level |
| A revert timeout that outlasts the flood (reasoned) | The instant of the revert is known only to a step, and the tolerance needs milliseconds |

Of all 1,000 seeds, 53 swung before and 24 after. In 13 of those, power overshoots within 0.4 s of a setpoint; overdrive is suspected.
Five have a battery that stops following. In the other six a takeover is late or needless, mostly under bursts or on links of up to 300 ms.

## A deadline for takeovers

At `1ad173d`, 23 of the first 1,000 campaign seeds failed. In a sample of 62 with wrong power, most were takeovers on links of 200 ms
or more that waited for a third epoch to confirm the loss. The rows add to each other. The sample is biased: a change that
only redraws a run also lowers its count.

| Change | Of the 62, still failing |
|---|---|
| Two undershoots before a pulse is extended ([overdrive](overdrive.md#one-bad-reading)) | 57 |
| A site that missed leases rejoins quickly, and a paused one does not claim to follow its basis | 54 |
| The confirmation ends at a deadline, 2.6 s after the last epoch that counted the sites | 29 |
| A late takeover starts on arrival | 27 |
| An island counts its deadline from the last announcement that it heard | 26 |

Under bursts of 1 s the deadline takes over from live sites, which is worse. Of the 474 such seeds below 3,000:

| Under known bursts, the deadline applies | Failing | Compared with, on the same build |
|---|---|---|
| Always | 27 | 15 for never |
| If no loss of the last minute was false | 28 | 16 for never |
| **To a loss of over 2 sites and 20%** | 10 | 16 for never |
| Also to any loss that two totals show | 28 | 16 for the previous row |
| **The same, if no loss of the last minute was false** | 17 | 16; but 39 instead of 47 of 91 seeds that had swung |

Differences of about 5 are within what a redraw causes. These defects were found on the way, and not measured alone:

| Symptom | Cause | Change |
|---|---|---|
| Six counted sites dropped to 0 W at a takeover (seed 996) | The initiator declines requests once it has leased a total. By the code, a child that has missed its acknowledgement then withdraws, and passes on no proof | The proof follows the links of the last report. A site that has reported keeps its lease for one announcement |
| 1,000 restarted sites came back by a regular ramp (820001) | The site count was unchanged, so under bursts the result passed for noise. It then waited for a second epoch, because it also lacked 6 sites | A lane counts idle sites. The seed was not rerun after the second part |
| Status was 1.7 MW off (610) | Probably a rejoining site did not hold its report with the others | It does. A total whose loss is unconfirmed is not shown |
| A silent battery stayed in service for 2.4 s | Only the age of its reading counted | It leaves at a second failed poll, 0.5 s after the first |

| Reasoned and not built | Why |
|---|---|
| Remove all counterflow while an epoch is overdue | On mobile links and under bursts it always is, and each switch has errors of its own |
| A site with one usable link reports its presence instead of withdrawing | It would tell false losses from true ones, but the site could not know which of its reports the total holds |
| A site that nobody acknowledges ignores renewals | Over a link that fails outward it hears one or two more announcements, and delivers for up to 3.7 s. This would remove only the second |

## Failures by invariant

Traces of about 70 failing seeds gave these classes. The branch `experiment/takeover-variants` has a switch for most changes.

| Broken invariant | Seeds | Change |
|---|---|---|
| A handover's shortfall is no larger than the inverters' errors require | 900229, 900489 | The fixed delay of 250 ms became half of the site's own write lead, which is 0 for an ideal inverter. Below seed 904000, no `power_tolerance` failure at 300 ms remained |
| Only a lost site is taken over at the deadline | 900639, 900273 | The gather counts withdrawals. That replaces the limit of 20% and the memory of false losses above |
| An omitted site stops when the others take over | 900183, 901060 | The takeover was never sent on a down link, nor accepted from one. Now it is |
| The same, at a merge | 901607 | A site kept its island's lease beside one that held the command |
| The same, while a proof is awaited | 905193 | The next announcement ends the wait |
| A counted site knows that it is | 900793, 902755 | It remembers 8 membership digests instead of one. A site that withdraws after it has reported can still be unsure |
| The wait for inverters ends by the deadline | 900688 | It had counted from the first epoch that finished |
| An island waits for no lease that holds no command | 904770 | |
| Clocks agree as closely as the slew budget presumes | 900917, 901615 | A link takes its first 8 round-trip samples back to back |
| A site's cleared power is within the slew budget | 904772, 906376 | The first curve of a joining site is scaled |

| Comparison, on the matching seeds of 900000 to 903999 | Failing |
|---|---|
| Bursts of 1 s: before / with the first six or so changes | 34 / 17 |
| The same, also keeping the old guess about bursts | 15, so it was deleted |
| Jitter of 50 ms: without / with the early samples | 12 / 7 |
| Round trips of 300 ms: counterflow off / on | 6 swings and 9 late balances / 48 swings and none. It stays off |

The other changes were not measured alone, beyond their seeds. Two were built and removed:

| Change | Why not |
|---|---|
| A regular ramp to a total that omits only withdrawn sites | 18 failures with and without it, on the burst seeds of 908000 to 911999 |
| An initiator whose links have returned counts its total as withdrawn | It delayed true takeovers in 905159, 906809 and 907992 |

The largest class that remains is a battery that derates silently or ignores its setpoint. A derate shows only once a ramp reaches it,
and either takes about 2 s of readings. Most others are takeovers on links of 200 ms or more, whose epoch alone takes 2 s.

## Round trips of exactly 300 ms

Reordering raises the smoothed round trip of a 300 ms link to about 304 ms, so its sites offer no counterflow although the balance
deadline applies. I tried comparing the smoothed round trip minus its mean deviation with the limit. The sample is the 339 seeds of
940000 to 947999 with 300 ms, reordering and at most 10 ms of jitter.

| Compared with 300 ms | `balance_time` | `no_swing` | `truthful_status` |
|---|---|---|---|
| **The smoothed round trip** | 7 | 0 | 2 |
| The same minus its deviation | 4 | 5 | 2 |

It trades late balancing for wrong power, so it is not in use. Moving the limit cannot keep both rules while a takeover on such links takes over 3 s.

## Stale manifests

In the independent check's `membership` profile, nodes returned with old manifests, and the whole fleet had no result for 5 to 9 s.

| Broken invariant | Cause | Change |
|---|---|---|
| A neighbor whose link is up either joins an epoch or declines it | A node that lacked a gateway's new key dropped its announcements, but acknowledged the datagrams. Its neighbors waited for its offer without a timeout | It declines. In a mesh test with one such site of six, the other five now hold the command |
| An epoch survives one node's change of links | A manifest revision that changes a node's neighbors ends its part in every open gather, and a returning node applies up to 15 revisions in 5 s. This is from the code, not from a trace | [It changes its links once](manifest-updates.md#catching-up-without-losing-epochs) |

The first change alone is not enough. In one real run each of the four seeds that had shown the gap, on a host with a load of 80, seeds 5 and 15 met
P1's deadline. Seeds 1 and 7 each missed it twice, with 10.4 to 11.0 s, where the period ends. Before it, seed 1 had missed it once and seed 7 not at all.

## Recovery

One simulated run each with 4,000 sites, on successive builds of the same hour. Kills, pauses and partitions strike 0.1 s after
a reversal. The first release's figures are from real processes.

| Slowest recovery (s) | Faults | First release | Leases | Target |
|---|---|---|---|---|
| 10% killed / paused | 2 / 2 | 2.2 | 1.3 / 1.7, and 1.6 / 1.4 on a later build | 1.2 |
| 50/50 partition | 2 | 2.4 | 1.9, and 2.6 on a later build; not diagnosed | 1.5 |
| One crash a second | 33 | 4.7 | 3.6 on one build and 6.2 on a later one; not diagnosed | 2 |
| 10% killed under loss bursts | 4 | 6.7 | Median 3.3, slowest 12.8, which includes the next setpoint | 3 |
| Mobile links: 10% killed / partition | 3 / 1 | over 10 | 7.1 / 9.0 | 5 |

A fault just after a site has reported waited 0.6 s for the next epoch. I had concluded that only a shorter period helps. But the
initiating gateway's 48 neighbors are a sample of the fleet, so it now probes them and starts the epoch early.

| Slowest simulated recovery (s), two faults each | Before | Probes, and takeovers on arrival |
|---|---|---|
| 10% killed / paused | 1.85 / 1.84 | 1.33 / 1.12 |
| 50/50 partition; tiny islands also skip the second epoch | 2.13 | 1.58 |
| One crash during balancing (one fault) | 1.98 | 1.11 |
| Mobile links: 10% killed / partition (one) | 7.1 / 9.0 | 7.3 / 6.9 |

The changes were not measured alone. The single crash had its own cause: a link's gap in the counters, probably from reordering,
passed for a burst of loss, so the crash counted as noise and ramped. What remains is the epoch of 0.8 s, half of it the link timeout.

The wait for the inverters allowed for sites that died during the epoch's flood, although a probe had shown that the fault preceded it. Counting from the
probe took four kills of 30 of 300 sites from 1.44 to 1.59 s down to 1.32 to 1.46 s. By the formula it gains nothing at 4,000 sites, whose steps are coarser.

On mobile links the takeover waits for the lost sites' lease, which a kill does not need but cannot be told from a cut. Assuming that they heard
nothing after one latency from the missed epoch's start gave 6.6 / 7.3 s. That has not been through a campaign, and is not in use.

### Real processes

One run each of the same scenario: 4,000 sites that balance under a constant 180 MW.

| Seconds | Simulated | Real |
|---|---|---|
| An epoch without a fault | 0.40 | 0.5 to 0.7 |
| The epoch that meets a 10% kill / pause | 0.84 / 0.82 | 1.87 / 1.33 |
| Recovery from the kill / pause / partition | 1.25 / 1.32 / 2.32 | 2.26 / 1.83 / 2.05 |

The repairing epoch is the whole gap. Contention for the CPU is the probable cause, and was not measured.

I had taken the over-delivery after a kill for an early takeover. It is a late one: the killed sites were charging 11 MW net, so
the fleet delivered 191 MW from their revert until the takeover. The two sides of a partition do overlap, for 0.4 s: 286 MW real, 334 simulated.
That is not new: in three simulations of 1,000 sites with five partitions each, the peaks were 1.48 to 1.55 times the command at `3a76da7`, and 1.07 to 1.44 at `55230fb`.

## The revert timeout

A takeover waits for the revert timer, so 2 s adds a second to the first two rows, and 1 s doubles the renewals to 2.7 a second.
1 s is in use. The commit "Use a revert timeout of 2 s, for comparison" has the other. The two were not timed against each other on real
processes or on an overloaded host, where a site that stalls for 0.6 s now loses its power.

## Rejected

- A limit on new terms per link. Gateways' terms have a history of their own, and a site's terms are ignored while a gateway announces.
- A revert timeout in the manifest. The protocol needs one upper bound, and a slower watchdog only prolongs one site's over-delivery.

## A large island's return over mobile links

`partition-4000-rtt200` passes with its default seed at `7e89a26` and fails `no_swing` at `7a9272a`, which looked like a regression. Seeds 0 to 3 show
the same error in both: -2, -2, -2 and +12 MW before, and +3, 0, +6 and +19 MW after, of 180 MW. Only a positive one leaves the allowed range.
It ramps up from 1.5 s after the partition's end and is gone at 4.3 s. Its random sign and size fit a part of the island's sites that leaves their
balancing flows before the rest. That was not traced, and is not fixed.

## Detailed rules

Each announcement states its lease's start, ramp, end and steps. The initiator derives them from the *latency* `L`: the median duration of an epoch, but at most the *flood time* over 0.6. That is twice the mean age at which announcements arrive, or that age plus two reply timeouts (one on slow links) if that is longer. `L` is about 0.35 s under the reference conditions, and 1.3 s on mobile links.

| Time | Value |
|---|---|
| Period `P` | `epoch_period_ms`, or the multiple of it that is nearest to a third of an epoch's time in queues, up to 3 s. That time is its duration minus six of the initiator's least round trips. An epoch that a crash has left without a total does not count |
| Renewal | Just before each regular announcement, all sites write their setpoints, which restarts their revert timers |
| End | The fleet's mean revert timeout after that renewal, between 2 and 3 s, but at least `P` plus the larger of `1.5 L` and 1.5 s |
| Start of a regular lease | About `0.6 L + P / 2` after its announcement, with a ramp of `2 P` |
| Start of a *switch*, whose ramp takes `L / 4` | At a [takeover](../docs/protocol.md#takeovers). Otherwise `0.6 L` after its announcement, for a result that has lost power, adds sites to a saturated fleet, doubles the sites or gains the gateway majority |
| Steps of a ramp | One per period from about 400 sites, or from 2,500 while the fleet balances. A smaller fleet has up to 20 a second |

Without a new total, the initiator renews a result for two lease lengths, or for 60 s while a majority of the gateways answers it directly. Totals that the manifest's ratings rule out are discarded.

A site that has missed announcements, and whose lease has ended or has been taken over meanwhile, rejoins with a switch.

A site whose announcements arrive too late to renew its lease, about 1.4 s after the others' on a fast mesh, stays counted but is out of service until the last three are in time under the newest latency. One that only hears them after their leases' start makes the fleet change its offers more slowly. So does one whose links' round trips exceed 300 ms, or whose path's exceeds both that and the latency, because nothing shows in which direction that delay is. A site that has stopped does not resume its power under an announcement that is over a period old.

Balancing starts from zero after the first setpoint and after a gap between leases. Until then each site's power has the sign of the command, so any part of the fleet stays between zero and the command. A site stays in that state while most of its links have round trips above 300 ms, because the fleet could not replace its balancing flow within 3 s.
