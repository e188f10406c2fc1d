# The epoch: an initiator's wave with a two-phase link commit

## Problem

Every site needs the exact sum of all offers about once a second, under loss and crashes, for at most
5 kB/s and 0.2% of a core. A wrong sum, or two different sums for one epoch, puts the fleet's power
out of tolerance.

## The starting point

The design that the project started from had been tried in Python models only. Every site ticks five
times a second and sends on every link. Three exchanges mix, mass then moves toward the winner of a
lottery, and the totals flood back. Its modelled figures for 4,000 sites:

| Figure | Modelled |
|---|---|
| Time to a result | 1.6 s, and 2.4 s when a tenth of the sites crash |
| Traffic | 9.9 kB/s, 6.7 with acknowledgements, 4.8 with 4-byte lanes |
| CPU of a bare 5 Hz loop that wakes per datagram | 0.21% of a core |

It needed six rules about link resets and left one race open. When a link resets after its mass was
gathered and before the result crosses it, both sides can issue exact but overlapping results. The
bare loop alone exceeded the CPU target, so this design was not built.

## What was built instead

| Change | Reason | Price |
|---|---|---|
| Messages are sent when their input arrives, not on a tick | An exchange costs one link delay instead of 200 ms | The work of an epoch arrives in a burst |
| An elected initiator starts the epoch and receives the mass | The wave that starts the epoch also builds the tree, so no lottery has to converge | A role that needs an election. It computes no site's power |
| Two exchanges, which double as offer and commit | A node may cancel a link only before it commits, so a link counts at both ends or at neither. There is one gathering node per epoch, and the race cannot occur | An epoch in which a committed node dies never finishes |
| The result rides on the next epoch's offers | No third datagram on any link | A result is one period old. The initiator starts early when membership changes |
| No heartbeats | The two exchanges already prove each link once per period | A failure is noticed only when the next wave arrives |
| 32-bit lanes that wrap | A mask that is uniform over the lane hides a share completely, so there is no noise scale to tune, and two exchanges suffice | Intermediate ratios mean nothing; only the gathered sum does |

Measured on 4,000 real processes at commit `c8e0f9e`: 23 datagrams and 3.3 to 3.7 kB per site and
second, 0.12% of a core, and recovery from killing a tenth of the sites in 2.0 s.

`crates/push-sum/tests/model_check.rs` explores every interleaving of loss, duplication, reordering and
false suspicion on two small meshes (30,726 and 260,961 states). The simulator recomputes every adopted
result from the inputs.

## The period

| Period | CPU per site | Traffic | Recovery from a 10% kill |
|---|---|---|---|
| 500 ms | 0.27% | 5.5 kB/s | 2.1 s (simulated) |
| 750 ms | 0.12 to 0.15% | 3.3 to 4.0 kB/s | 1.9 to 2.0 s |

The CPU and traffic rows include different amounts of settlement, so they overstate the difference.
I expected recovery to grow with the period. It does not, because the inverters of dead sites keep
their last setpoint for 2 s, and the takeover is already earlier than that. 750 ms is the default. A
period of 1 s was not tried on real processes.

## Bugs that the first version had

| Symptom | Cause | Fix |
|---|---|---|
| The fleet fell to 0 W on a slow host | Each new frame restarted the retransmission timer. With a reply timeout above the period, a dead peer was never detected | A running timer restarts once only |
| The check lane was not zero | A node declined an epoch and joined it later, after its peer had cancelled the link | Declines are final |
| A stale result stayed in use | A result's lifetime grew with its age, so a late one extended its own authority | The age that counts grows by at most 500 ms per result |

[overload-and-failure-detection.md](overload-and-failure-detection.md) has the failures under load, and
[gather-or-diffuse.md](gather-or-diffuse.md) the comparison with mixing alone.

## Fleet time after a gateway's restart

Six of 10,000 campaign seeds moved fleet time by a gateway's clock error, up to a day, and settlement
then closed thousands of intervals at once. A gateway took the time from its wall clock after three
epochs of its own with any link up. Links to other gateways counted, and sites that still had the time
could not tell an initiator that had none.

A median of the gateways' clocks would not have helped, since the seeds skew all of them. A separate
frame that moves one hop per epoch would have lost the race against the three epochs. Instead, a node
that has the time adds it to the announcement and sends that with its gather. A finished epoch without
a time therefore proves that no counted node has one. [fleet-time.md](fleet-time.md) covers a restart of
the whole fleet.

## Restarts during an epoch

Two of 110,000 campaign seeds broke an invariant.

- **A node was counted twice** (54142). An announcement that waits in a paused node's socket made its epoch look
  younger than a restarted process. An estimate of the age cannot exclude that, so announcements also carry an upper
  bound, for 2 bytes. Joining only epochs that provably follow a handshake needs no clock, but was not built: it
  delays every restart by an epoch and blocks a cold start.
- **A total lacked mass** (82612), and the check lane discarded it. A restarted node refused an epoch with a cancel,
  which a committed peer obeyed although the earlier process had moved mass to other nodes. A decline is now its own
  message, with the effect of a link failure, so it no longer has to be final.

The commit described here was later removed: see [gather-repair.md](gather-repair.md).

## Detailed rules

The initiating gateway's status shows a result before it is leased, unless it omits sites that may [still deliver](../docs/protocol.md#takeovers).

Each epoch starts from fresh inputs, so nothing drifts and nothing needs a disk. A site uses only a result that counts it. The proof spreads with the announcement, and a site that has reported its sum keeps its previous lease while the proof is late. It joins no epoch that can have started before its own process did, so it is never counted twice. It declines an epoch whose announcement it cannot verify, so the others finish without a node that lacks a gateway's new key.

A node follows the best initiator whose epochs keep arriving: a gateway before a site, then one whose result has a gateway majority, then one whose result has more sites. When an epoch is 150 ms overdue, or more on slow links, a gateway takes over, and 200 to 400 ms later a site, so islands keep balancing. Until it has a result, a gateway renews its predecessor's lease if a majority of the gateways answers it directly. Otherwise the fleet of a slow mesh idles for a few seconds.

An initiator states that its totals are overdue if no child has sent a sum for 8 s and three epochs, if it has had no total for 50 s, or if it can no longer renew its result. Any other gateway's term then outranks it, and the successor waits twice as long for its first sum. An initiator that has announced an overdue total stops renewing, unless it is a gateway majority by itself.
