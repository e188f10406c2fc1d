# Gather or diffuse

[A third `diffuse`](ratio-under-churn.md) has replaced both designs below.

## The second `diffuse`

The first one, below, waited for every link in each of 64 exchanges. The second runs the [mixing engine](ratio-consensus.md)
on fleet time: 25 exchanges 145 ms apart, every 4.35 s, with 14 lanes. The term's initiator supplies the only weight.

- **All sites use an instance, or none.** Balancing flows cancel only if every site follows them, so a site that merely
  skipped a bad estimate would move the fleet's power. It floods a veto instead. One veto renews the previous lease.
- **Nodes mix only within one term**, so two initiators cannot halve every total.
- **Epochs go on at a quarter of the rate**, for the signed time, the gateways' authority and an exact status. No
  site's power depends on their totals.

What failed on the way, in the simulator with 10% killed:

| Attempt | Result |
|---|---|
| One error bound for all nodes, 24 exchanges | 1,000 sites stayed at 0 W after the kill. I take the cause to be the worst-connected site, whose error counts only with its own share. Gateways now keep the tight bound |
| A bound of 1/8 of the tolerance floor per site | At 200 sites, single sites were at 1.85 times it in most instances after the kill. It is now 1/4, with a 25th exchange |
| Every switch quick, as after an interruption | Status held its report for a whole period, and was wrong in 6 to 12% of the rows |
| A lease latency of one period, so that a lease spans a veto | The slew budget shrinks with the latency, and fleets of 6 and 50 sites missed P2. Renewing the lease gave 42 and 50 s |
| An island keeps its totals until it hears a lease without a quorum | It delivered 34 MW 11 s after a 50/50 partition. A site now idles when its signed lease ends |

4,000 simulated sites under RegD at ±180 MW for 75 s, one run each at `48bc83b`, before that last change:

| Mesh | Finish | P1, P2 | Recovery (s) | Balance (s) | Median kB/s |
|---|---|---|---|---|---|
| Random | gather | pass | | 50 | 3.2 |
| | diffuse | pass | | 53 | 5.4 |
| 10% killed | gather | pass | 1.65 | | 3.1 |
| | diffuse | pass | 5.9 | | 5.2 |
| 50/50 partition | gather | pass | 2.5 | | 3.0 |
| | diffuse | P1 fails | not during the fault | | 5.1 |
| Two regions | gather | pass | | 50 | 3.0 |
| | diffuse | 0 W throughout, and reported | | | 4.7 |

Response time is 0.16 s with both, because a setpoint waits for neither. **Gather stays the default.**

### A second spoiled instance

With 4,000 simulated sites, a 10% kill late in an instance took 10.21 s. Only epochs detected dead links, and they are 3 s apart, so
the next instance began with those links up and was vetoed too. A node now probes each link that did not deliver the last exchange,
and the same kill takes 5.86 s.

Frames on down links, which the recipient discards, were 1.6 datagrams a second in a run with kills. Without them and the
[redundant announcements](traffic.md), the median of 4,000 sites sends 4.64 kB/s over 105 s of RegD with a 10% kill and no settlement.
The busiest sends 8.5. On 500 real processes, one such run kept P1 and P2 with a recovery of 5.76 s and a median of 5.004 kB/s. Its first
start-up had no site in service after 30 s, for a reason that was not found.

`Command::handle_lease` and `Diffusion::review_authority` both discard the leases of a site that has lost the quorum. By reading, the first
is not redundant: it acts at once when the proof of a lease follows its announcement, where the second waits for a timeout.

### Sites that disagree

On 4,000 real processes at `1ad173d`, three of three runs broke P1 before their kill, by up to 15.6 MW and for seconds, as balancing
started. The simulator passed the one of those seeds that it ran. Balancing flows cancel only if every site uses the same totals and the same ramp.

I first suspected that sites round the estimated site count differently, since a changed count selected the quick switch. With 8% loss, and
with round trips of 180 ms, all 4,003 nodes had the same count, so I dropped that guess. It was right: the simulator lacked the stalls
of a busy host. With 10 sites paused for 0.3 s every 0.1 s, 8 of 4,000 miscounted and switched at once while the others ramped for 8.7 s.

| Disagreement | Seen in | Change |
|---|---|---|
| The ramp | That simulation: 2.4 MW off, and 0.07 MW afterward | A node sets a flag if its set of peers has changed, and the running sums flood it |
| A site that was 145 ms late kept its power for 2.8 s while the others covered for it | A test with 9 sites | It catches up if it is under 435 ms late, and otherwise stops when they take over |
| A veto reached only a part of the fleet in time | 200 real processes on an overloaded host: 84% over the command | The next instance repeats it, and it retracts the lease |
| Pairs of sites in a 50/50 partition had net powers of up to 740 kW, and status missed them | 4,000 simulated sites | An island's error bound follows its own size, and a saturated running sum is a veto. The fleet then stays at 0 W |

A flag for any changed set of *unreset* links was set in 9 of 10 instances at 8% loss, so it now counts the peers that were heard at all. A
threshold on the estimated count would only move the disagreement to that threshold.

The islands' cause is the weight, which is sized for the fleet and saturates the 32-bit running sums of two or three sites. The check lane
does not see that. Such islands now idle instead of balancing.

A trace of 4,000 real processes confirmed the first two rows: counts ranged from 3,999 to 4,001, and 20 sites missed one instance. Each
row below is three such runs with 10% killed, and the default settlement interval except in the first.

| Version | P1 | Recovery from a kill (s) | Median kB/s |
|---|---|---|---|
| Before, with a settlement interval of 40 s | Broken 3 times | 2.0 to 7.8 | 5.01 to 5.11 |
| With the changes for late sites and late vetoes | Broken 3 times | 5.7 to 6.6 | 4.70 to 4.76 |
| **With the flag too** | Kept 3 times | 5.4 to 8.2 | 4.86 to 4.98 |

The last runs took 52 s, so P2 had no case, and they predate the change for islands. Their slowest responses outside a recovery took 7.4 to
9.4 s, at a median of 0.19 to 0.25 s. Every one of their start-ups needed a second attempt, even with 40 s. [Later runs](#start-up-and-slow-responses) examine both.

What remains: after a 10% kill, one of two fleets of 200 sites had estimates that put the power off by up to twice the tolerance floor, which
broke P1 under a command near zero.

### Swings after a loss

In the simulated day of 24 sites, a site crashed while it discharged 304 kW against a charge command. The others kept their balancing flows
until the next totals, 5 s later, where P1 allows 3 s. That day rarely had a constant command, so it understated the defect. A campaign
that exposes it has 12 to 150 sites at 44 to 56%, a constant 2, 10 or 45 kW per site, and 100 s of one kind of fault: crashes, or the
presets `kill`, `pause`, `partition`, `gateway-kill` or `mixed`. Each row adds to the previous one.

| Change | Runs that break `no_swing` |
|---|---|
| None | 78 of 90 |
| A node that loses a counted peer floods a stop of all balancing, for one common exchange | 33 of 90 |
| A peer is watched only once it is counted. Before, every join raised a false stop | 5 of 90 |
| A node without a lease of the term does not mix, and vetoes if it held the command | 0 of 90, but 9 of 180 fresh seeds |
| The fraction of the unbalanced count is a second sample of the error | Fixed 5 of the 7 of those on which it was tried |
| Peers stay watched during a change of term | 1 of 90 further fresh seeds: 0.7 kW beyond the tolerance for 20 ms, after a partition |

Without balancing, an offer and the totals both keep only their outer knots. That change is linear, so it needs no new instance. The stop also
replaces the flag for changed peers, so a join no longer causes a quick switch.

| Not built | Why |
|---|---|
| Restart the curves after a stop | By calculation it delays balancing by another period and the start ramp. The stopped curves return over two periods instead |
| Subtract the lost site from the totals | No neighbor may know its offer |
| A second check lane | 140 B/s, for which 5 kB/s leaves no room. The free sample says nothing above about 100 sites |
| Stop only for a loss that is large relative to the fleet | One site's flow can exceed the tolerance of 4,000 |

The day of 24 sites then broke `no_swing` in none of its 655,547 samples, and kept P2 to P4. Two recoveries were still late, by 0.1 and 1.0 s.
**It had 35 wrong status rows of 86,401, where the previous design's day recorded none.** They were not diagnosed. A stop keeps the site count,
so `hold_report` takes it for a battery's fault, which is my guess. [Deleting that hold](status-metered-power.md#writes-in-a-common-window) removed them.

The stop's small steps exposed a defect in the inverter's estimator. A step that a late poll had timed also raised the *lower* bound of the
delay, and uncommissioned sites learned a gain that was 1% off. I first blamed overdrive, which those sites do not have.

### Start-up and slow responses

The runner counted all 20 s of its extra allowance as warm-up, and none for the election and the first instance, which take 12 to 19 s.
With both in the estimate, all four runs below started at the first attempt. Each has a 10% kill.

| Real processes | Setpoints | P1 | P2 | Slowest response outside a recovery (s) | Recovery (s) | Median kB/s |
|---|---|---|---|---|---|---|
| 4,000, before the last two changes above | RegD, within 32 MW of zero | Kept | **Broken**: 2.13 points after 61 s | 2.0, which is the spacing | 1.8 | 5.09 |
| 400, three runs on a busy host | Every 10 s | Kept | Kept | 0.26 to 0.29 | 2.0 to 9.1 | 4.91, 5.01, 5.10 |

In the large run, two sites dropped out without an injected fault, apparently stalled by the host, and the fleet stopped balancing twice more.
Power was briefly 16 MW off at one of those stops, and 33 MW off after a late veto. The simulator passed the same scenario, with at most 0.13 MW of error
after the recovery, so I attribute both to 3,600 processes that write at once on one host. This is the stop's price: a stall of one site now
affects all. Brief errors of 1 to 2 MW also occurred throughout, each of which restarts a response time. That probably explains the earlier 7 to 9 s.
With the final code, two simulations of 4,000 sites with a crash and a 10% kill kept P1 and P2 at 4.4 kB/s. It has not run on 4,000 processes.

### Six kills at 4,000 sites, and shorter frames

Each run simulates 80 or 100 s of RegD with 2% loss, one crash a minute, and 10% of the sites killed for 60 s. All six kept P2. Five kept P1, and
recovered in at most 6.3 s. **One took 10.45 s.** Its kill came late in an instance, which was accepted with the dead sites in its totals. A single crash 1.7 s later
had the next instance vetoed. `DIFFUSION_PERIOD` leaves room for one lost instance, so two faults within a period can break P1. That is not fixed.

P2's margin is thin too. In the one run that I traced, the central dispatcher needed 37 s and the fleet 51 s, so one more stop of balancing would use up the rest.
An instance with a stop but no veto either omits the lost site or has heard it again, so balancing might resume one period sooner. That was reasoned, not tried.

The exchanges are about 4.3 of the mean site's 5.4 kB/s at 400 sites, and half of that is headers. Without a kill, the median of 100 sites sends
5.24 kB/s over a day. The runs with kills stay under 5 because the median site loses a link.

The six runs used an experiment, `9957fab`. It rounds each masked running sum to at most a quarter of its mask's deviation and omits the low bits, which leaves
8 bits in the first exchange and 32 from the 19th. The remainder stays in the sender's mass. Unmasked lanes stay exact, because a rounded
capacity would disable a feature of the privacy audit.

| Two of the scenarios | Median kB/s | Slowest recovery (s) |
|---|---|---|
| **32 bits** | 4.68, 4.68 | 5.77, 10.45 |
| Rounded | 4.33, 4.32 | 5.77, 10.45 |

The other four sent 4.30 to 4.42 kB/s. **The experiment is not in the product**, because it fails the hostile neighbor's test: in 1 of 30 trials the estimate was
within 0.25 points of a connected site's level. In 150 fresh trials, neither version had such a trial. I suspect chance, but did not establish it.

## The first `diffuse`

### Problem

After the masked exchanges, an epoch can move all mass to one node (*gather*), or keep mixing until
every node's ratios converge (*diffuse*). Mixing needs no initiator's tree, but its time depends on the
mesh, and an ordinary partition leaves a poorly connected one.

Gather was built first, on the evidence of Python models, and the protocol was tuned around it. Diffuse
was added to the same engine as a switch, with a fixed 64 exchanges and no tuning. That biases the
product's figures toward gather, so a model of mixing without that limit is included too.
Non-backtracking diffusion exists only in that model.

### Measurements

`crates/peers/compare-finishes 4000 SEED`, for seeds 1 and 2, at commit `f2e799e` with the fix below.
Pairs are the two seeds. A fault lasts 24 s.

| Mesh | Finish | Results adopted in 15 s | Median age (s) | Recovery (s) | Median kB/s per site | p99 error (kW) |
|---|---|---|---|---|---|---|
| Random | gather | 80,060 / 80,060 | 0.84 / 0.84 | | 3.9 / 3.8 | 7 / 7 |
| | diffuse | 56,042 / 53,888 | 3.58 / 3.57 | | 96 / 96 | 206 / 125 |
| 10% killed | gather | 72,060 / 72,060 | 0.84 / 0.84 | 1.87 / 1.81 | 3.8 / 3.8 | 8 / 6 |
| | diffuse | 57,554 / 50,402 | 3.48 / 3.50 | 4.39 / 4.74 | 93 / 87 | 503 / 743 |
| 50% cut off | gather | 36,748 / 39,031 | 0.89 / 0.87 | 1.67 / 1.87 | 3.6 / 3.6 | 4 / 5 |
| | diffuse | 14 / 9 | | 28.8 / 28.3 | 81 / 78 | 100,582 / 93,247 |
| 67% cut off | gather | 22,194 / 22,260 | 1.70 / 1.68 | 1.85 / 2.25 | 3.7 / 3.6 | 5 / 6 |
| | diffuse | 2 / 1 | | 28.4 / 28.1 | 82 / 78 | 115,380 / 115,548 |
| Two regions | gather | 80,060 / 80,060 | 0.84 / 0.84 | | 3.6 / 3.7 | 7 / 6 |
| | diffuse | 0 / 0 | | | 90 / 107 | 180,000 / 180,000 |

Gather's age on a healthy mesh is mostly the wait for the next epoch, whose offers carry the result.
Diffuse takes 56 ms per exchange, because every node waits for its slowest link. On the healthy mesh it
kept the power within tolerance but still failed P1. At 200 and 1,000 sites the broken rule was the
status, whose metered power was 4.4 s old and 6 to 13% off.

The model, unmasked and to within 1%, needs these exchanges (5 runs per seed):

| Mesh | Uniform, seed 1 | Uniform, seed 2 | Non-backtracking, seed 1 | Non-backtracking, seed 2 |
|---|---|---|---|---|
| Random | 34 to 37 | 32 to 37 | 14 to 16 | 15 to 17 |
| 10% killed | 39 to 45 | 38 to 40 | 16 to 17 | 15 to 17 |
| 50% cut off | 401 to 449 | 127 to 176 | 94 to 107 | 38 to 45 |
| 67% cut off | 717 to 920 | 1,063 to 1,374 | 145 to 194 | 186 to 240 |
| Two regions | 4,920 to 5,178 | 4,959 to 5,239 | 3,078 to 3,207 | 3,064 to 3,233 |

At 56 ms and 1.5 kB/s per exchange, non-backtracking diffusion would take at least 0.8 s and 21 kB/s on
the healthy mesh, 2 to 6 s after a 50% cut, 8 to 13 s after a 67% cut, and minutes across two regions.
These are estimates, and masks would add to them. At best it equals gather's time with five times the
traffic, so it was not built into the product.

### Privacy

Gather's first link mask is uniform over the wrapping lane, so that share carries no information.
Diffuse divides real values, and its masks must decay before the last exchange, so they are bounded:
±2^27 lane units per link and ±2^24 per node.

The privacy audit decodes gather only. Instead, a one-off Monte Carlo model drew one link's first share
in each of 172,800 epochs, for 1,000 sites of degree 6 with a constant level from 20 to 80%, and computed
the posterior mean. That is a day at a period of 500 ms. It ignores the other 63 exchanges, so a real
key holder can only do better.

| Lane unit | RMS error (points) | Without traffic |
|---|---|---|
| 1 Wh, as in fleets of up to about 450 sites | 7.7 | 17.2 |
| 16 Wh, as with 4,000 sites | 17.1 | 17.3 |

### A bug that the comparison found

Diffuse had been tested on 4 sites only. On 300 it delivered 2.9 of 4.9 MW. Mixing leaves a few units of
mask residue in each lane, far below the check lane's threshold, and the gateway lane is a bit set. Sites
read `110` or `1010` for `111`, and many stood down as islands. With diffuse, the gateway lane and the
site count, which are public, are now unmasked.

The other lanes stay inexact. On a ring of 8 sites the power was 1.4% off with results that passed the
check lane, and at 300 sites it was 1% off for 1.4 s.

### Decision

Gather stays the default. It was better in every measured figure. Its costs are an elected initiator,
and an epoch that never finishes when a committed node dies. Diffuse stays behind `finish = "diffuse"`,
for comparison only.

At `7a9272a`, two runs of 4,000 real processes for 80 s, each with a 10% kill and one more crash, kept P1 and P2. Their slowest recoveries took 3.9 and 6.7 s.
The median site sent 5.07 and 5.06 kB/s, so the limit of 5 kB/s needs the shorter frames.
