# A gather that repairs itself, without a commit

This replaces the two-phase design of [epoch-design.md](epoch-design.md).

## Problem

A node could cancel a link only before it had committed to it. An epoch therefore waited for the slowest of
12,000 links, and died with any committed node. It also cost two datagrams of full lanes per link and direction.
In a Python model of that design the newest result's age had a p99 of 2.4 s at one crash a second, 17 s at ten,
and 3.9 s under loss bursts of 1 s.

## Design

`crates/push-sum/src/gather/mod.rs` has the rules and the proof. The decisions:

| Question | Chosen | Rejected |
|---|---|---|
| What a child sends | The absolute sum of its subtree, with a version | Running sums. A link can then carry mass both ways, and the proof has to handle negative terms |
| Source of a link's mask | Two fresh 64-bit seeds, one in each offer | The session key and the epoch id. That saves 8 bytes an offer, but a site that joins one id twice reuses its masks, and both ends must agree on a key during a rekey |
| Who may use a result | A proof passed along links that the sender has not reset | Having had a route. A node's neighbors can now drop it without its knowledge |
| A node that dies between its offer and its report | The next epoch supersedes this one | A list of suspects in the next announcement. Reporting, announcing and probing take as long as a new epoch. Not built |
| A node with one counted link and other live ones | It withdraws, unless a chain of withdrawals has reached the initiator's neighbor, which waits | Withdrawing even if the other links are dead: a random 50/50 partition would omit a tenth of the connected sites. Waiting after any peer's withdrawal: some node of a large, sparse mesh under bursts then waits in nearly every epoch |

The withdrawal closes the attack in which a neighbor starts an epoch that only its target admits.
`tests/mesh/masks.rs` creates that state 30 times and sees no unmasked input. A site whose other links are really
dead stays counted, and its last neighbor learns its offset level.

## Measurements

Simulator, 4,000 sites, reference links, one run of 20 to 60 s per cell. The times are from a temporary trace at the
initiator. The age includes the period of 750 ms, which the initiator shortened or stretched in some runs.

| Case | Duration of an epoch, median / maximum (s) | Age of the newest total, p50 / p99 (s) |
|---|---|---|
| No fault | 0.44 / 0.50 | 0.8 / 1.2 |
| 10% killed, five times | 0.47 / 1.08; 0.64 and 0.73 in the first two epochs that met a kill | 0.8 / 1.4 |
| 50/50 partition, five times | 0.52 / 0.82 | 0.9 / 1.9 |
| One crash a second | 0.49 / 1.34 | 0.8 / 1.7 |
| Ten crashes a second; a quarter of the epochs are lost | 0.49 / 1.08 | 1.0 / 3.9 |

The kill, partition and one-crash rows predate the two timeouts below.

### Loss bursts

With bursts of 1 s, 4% of the links are unusable in one direction at any time. I expected the first version to
match the model's 1.4 / 2.7 s.

| Step | Median duration (s) | Age, p50 / p99 (s) |
|---|---|---|
| First version. Offers are acknowledged for 60 s after a link has recovered | 3.2 | 3.9 / 7.4 |
| A rise of height goes only to displaced children, and heights are 8 apart | 2.9 | 4.1 / 10.4 |
| No report before the offers are acknowledged; no reset of a link that has delivered a sum | 2.4 | 3.3 / 7.7 |
| **Two timeouts: every open epoch resets a link only after 1.3 s** | 1.8 | 2.1 / 3.3 |
| The same without acknowledged offers and polls (22 instead of 35 datagrams a second) | 1.9 | 2.4 / 3.7 |
| A down link is reset when a gather comes to need it (with leases, 48 entry sites and kills) | 1.7 | 2.1 / 3.7 |

Every reset causes two corrections, and each of their hops can meet another burst. The first version made that
chain reaction worse: a node that had seen no burst yet took each timeout for a crash, and reset the link in all
older epochs. A trace of 40 later epochs found 37 messages that changed a sum after waiting for a burst to end: 18 corrections
and 18 resets among them. Changing the parent does not help, because the old parent must hear of it over the same link. Only fewer
repairs would: a pending child could send heartbeats, so that a link whose other direction has failed needs none. That might halve
them, and was not built.

Acknowledged offers were first switched on by any timeout that recovered. On a busy host, stalls did that to real
sites, and so doubled their traffic. Only a gap in the peer's counters or a one-way link counts now.

### Resets that never ended

At 5% loss in bursts of 1 s, 3,400 sites finished four epochs in a whole run, in 12 to 17 s each (seed 611005). A link that stayed
down for 1.1 s was reset in every open epoch. That happens dozens of times a second, so some correction was always in flight.
Each cell is one simulated run of 20 s with 4,000 sites.

| Rule | Median duration at 2% / 5% loss (s) | Mean omitted sites at 2% / 5% | Datagrams a second at 2% |
|---|---|---|---|
| No reset of a link that has done its part | 2.1 / 3.5 | 0.6 / 4.1 | 34 |
| **The same, and for 1.1 s only the end that lacks an offer or a sum resets** | 2.0 / 3.8 | 0.2 / 1.3 | 35 |
| That without acknowledged offers | 2.4 / 3.9 | 0.3 / 1.5 | 20 |
| That without polls too | 2.3 / 4.1 | 0.2 / 1.2 | 21 |

I expected fewer resets to shorten epochs at 2% loss, and they did not. The last row would delete a mode and 40% of the
datagrams for 0.3 s. Omissions remain, because a site with one usable link must withdraw.

### A subtree that loses its root

In seed 830002, 3,165 sites on a lattice with round trips of 300 ms and bursts, one reset of a gateway's link caused up to 50,000 messages.
The site tried its own children as parents, one round trip each, because it did not learn that they had risen. Meanwhile sums circulated
in the cycles. Each row is one simulated run of the same 50 s.

| Rule | Finished epochs | Longest (s) |
|---|---|---|
| Before | 13 | 12.4 |
| No report while a child is not above the node, and a rise goes to the parent | 15 | 12.4 |
| **The same, and later rises go to every neighbor and grow** | 20 | 10.0 |

I had expected the cycles to be the main cause. Heights still count up across the subtree, and an epoch without such a reset takes 4 s.

### Mobile links

| 200 ms round trips with 100 ms of jitter | Median duration (s) |
|---|---|
| No loss | 1.40 |
| 5% loss | 3.22 |
| 5% loss; a report is repeated as a request after 80 ms (28 datagrams a second) | 2.25 |
| 5% loss; one copy of a report after 80 ms (21 datagrams a second) | 2.50 |
| **The same, and the round-trip estimate starts from its first sample instead of 60 ms** | 2.21 |

Losses on the way up the tree add up, at one reply timeout of about 0.4 s each. An estimate that started at 60 ms made the first eight epochs take
3.4 to 4.8 s. Repeating offers early too was not
tried, because it would more than double the traffic.

### A sudden rise of the round trip

Round trips were sampled only while a link was up. When they jumped from 40 to 400 ms, every reply came after the verdict, so the
estimate never moved: a ring of 6 had 313 link failures in 24 s and no result. Late replies are samples now, and the same ring has
no failure after the first 4 s.

### Stalls of real hosts

The figures above have a link timeout of at least 160 ms after the first request, 0.23 s in all. On 10,000 real sites on 24 machines,
results then omitted 3 to 36 live sites now and then without any fault, and a few hundred while 435 others restarted. Each omission moved
1 to 4% of the power for 0.5 s. A stall cannot be told from a crash until it ends, so the minimum is 350 ms again, which adds 0.2 s to an
epoch that meets a fault. The second timeout is 0.2 s shorter in return. A timeout learned per link from its stalls was not built: one
such site among those killed would delay the whole recovery.

## Checks

`tests/gather_model_check.rs` explores every order of delivery, loss and timeouts: a triangle with two timeouts, and a
square with one (4,263 to 152,381 states). A square with a diagonal did not finish in 15 minutes, so only the simulator covers larger degrees. The check found
that two nodes which select each other count up before a late offer gives one of them a route, so a node now waits for
missing offers before it rises.

The simulator recomputes each adopted result from the tree of reports. It first identified a report by its check lane,
and raised false alarms: a subtree that hangs on one link adds nothing to that lane.

## Detailed rules

An epoch's announcement accompanies every state that is sent to a peer which has not joined, unless that peer has been no child
for 8 epochs of the term. It then gets the announcement on another link, and keeps the offer until it has. The announcement is never
omitted from a request, under bursts of loss, or in an epoch that is a round trip late.

| Event | Effect |
|---|---|
| A link goes down | It is reset in the epochs that lack the peer's offer or sum |
| The peer has acknowledged a datagram from 2 s after the epoch's start, but has sent no offer | The link is reset in that epoch, except behind a queue |
| An epoch starts within 1.1 s of a link going down | Its reset carries the announcement, so that a peer that still receives stops at its takeover |
| A link stays down for 1.1 s, or the peer restarts | It is also reset in the epochs that lack an acknowledgement |
| A link has lost 4 datagrams in a row, or worked one way only | For 60 s, the node has its offers acknowledged and polls its children |
| A node loses its parent and has no lower neighbor | It rises, and from the second rise tells every neighbor. It reports nothing while a child is not above it |
| One counted link remains, although another is up | The node withdraws from the epoch, because that peer would learn its input |
