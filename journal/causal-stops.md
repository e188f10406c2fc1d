# A release names the stops that it ends

## Problem

Stops, releases and setpoints shared one sequence, which was a clock reading, and a stop had to be accepted from any clock.
The register therefore guessed which order had come first, and each bug added a guess that repaired one: six kinds of
claims, three undated slots, a second signature that confirmed a date, and dates for the removal of keys. Nine known issues
remained in it. One stop from a fast clock also put every later setpoint into the mode "sequences are ahead".

## Decision

A stop has an id, a release lists ids, and the fleet is stopped while a stop is named by no valid release.
[The manual](../docs/protocol.md#the-stop) has the rules. The state is a function of the orders and the keys, with no local
memory, so nodes that have exchanged their orders agree.

| Question | Rejected | Chosen |
|---|---|---|
| The id | A new random field, which changes every client's signed bytes | The hash of 0.3.0's bytes. `sequence` becomes a nonce, of 53 random bits in our client |
| What voids the setpoints before a stop | A floor that the accepting gateway signs. A paused gateway would sign it late, and end a hold that followed the release | A sequence in the release, from the time at which it was given. It can become a rank when setpoints get one |
| Which stops a release names | All in the replies. A slow reply can contain a stop that was given after the release | Those whose age on the gateway's monotonic clock shows that they came first |
| A certificate after a change of the gateways | Each node remembers that it has seen one. A gateway that was down, or a second one that joins the only one, then revives every stop of a removed key | A vote names its set of gateways, and a majority of any set counts. The current gateways sign again |
| When a gateway may certify | Once it has heard from most sites after its start. A gateway majority that is cut off later could still release with a removed key, which 0.3.0 prevented by dates | While its round counts most sites. The price: with half of the sites down, a release works but is not `delivered` |
| The exchange | The whole register after each change, as before. The releases only grow | Changed entries, and a digest in each session. Releases go in windows of 128, and stops never wait |
| The files of 0.3.0 | Keep only "stopped or not". A site that had been down since an old stop would stop the fleet on its return | The last old orders and their countersignatures stay, and end only old stops |
| A release without a stop | Store it, and end the holds, as before | It changes nothing. Ordering it against setpoints was the last use of dates |

Two costs are accepted. A removed key can stop the fleet through a gateway that has missed the removal, and status names that
key. And the stolen keys of a former gateway majority, with a removed operator key and a dishonest site, can release a stop that
predates the removal, which is a known issue.

## What went wrong on the way

- The initiator called the fleet active if it held a setpoint above the stop's sequence. Without that sequence, every stopped
  site would have left service. A node now notes which setpoint it held when it was stopped.
- I let a gateway without the fleet time take a release, with a sequence just above its highest, so that a release would need no clock
  at all. The campaign refuted that in seed 83,000,563: a line of `setpoint -` that had waited through a blackout, a stop and its
  release was then delivered. The time of a few sites is no better: with slow clocks, a release revived a setpoint that only the
  majority had seen. A release therefore needs an established time or the majority, which is stricter than 0.3.0. A stop needs nothing.
- A review on real processes found five more. A repeated release took the present as its sequence, and ended the hold of a running
  fleet. A release named 256 released stops and not the one in force. A stop from before the last one of 0.3.0 returned, because that
  version drops the release between them. The command log took stops with consecutive nonces for renewals, and the events dated
  a stop that a release had not seen before that release.
- It also found that a repeated release was `delivered` on a full disk, and that a stop whose date 0.3.0 had yet to correct was lost.
- A client ended a hold for a cut-off gateway's stop if that had a higher sequence. It now does so if that gateway had
  taken the hold before.

## Model check

`crates/commands/src/stop/model_check.rs` runs the production service, with real signatures and its stored file as the state, on three
gateways and one node for most sites. After every step it lets all nodes exchange everything, and checks that they agree, that no
delivered release lapses, and that no delivered stop ends without a release of a valid key. Each model removes a key.

| Model | States |
|---|---|
| A stop at any time, a release, a lost disk | 663,619 |
| A stop from the start, two releases | 298,356 |
| A gateway is replaced, after or before the removal | 71,386 and 951,039 |
| One gateway becomes three | 392 and 17,141 |
| Three become one | 12,178 and 6,129 |

All hold. The check fails, as it must, if a starting gateway does not wait for the sites, or if a removal counts without them.
It assumes that a removal has reached a majority of every earlier set of gateways, and that the sites keep their disks.

## Result

Eight known issues of the Command area and one of Trust are gone, and two of the eight became rules. The code did not shrink: the register
has about 1,300 lines against 956, because the exchange, the keys and the migration are new.

In the [command campaign](command-campaign.md), 3 of the fresh seeds 86,000,000 to 86,000,999 fail, with 9,029 faults and 21,998
commands. That is the rate of 0.3.0's design, 2 of 600, whose failures were not the stop's either. No run has broken `stop_holds`,
`release_ends_stops`, `removed_key` or `order_delivered`. The failures are known issues of setpoints:

| Seed | Class |
|---|---|
| 86,000,249 and 86,000,289 | A line of `setpoint -` waits or is repeated while the fleet time steps, and overrides a newer setpoint |
| 86,000,091 | A gateway with an old disk misses a setpoint whose key is then removed, and the superseded hold resumes |

In one simulated run of 4,000 sites under the reference conditions, before the review's fixes, a stop was `delivered` after 62 ms and its
release after 74 ms. Every site had the stop at the first sample, 250 ms after it.

Of six planted bugs, the campaign found four within 40 seeds: a stop file that is not read (3 seeds), no digest (1), a release that voids
no setpoint (7), and an unanswered command reported as refused (2). It missed a first setpoint that outlives its hold, which the
first renewal corrects, and a hold that ends for a cut-off gateway's old stop.

## Detailed rules

A *stop* has a random id, and a *release* names the stops that it ends. The fleet is stopped while some stop is named by no valid
release. No clock takes part in that, and a replayed order has no effect. A release also has a rank, below which setpoints stay void.

Every node stores its orders in `stop.bin`, and repeats a failed write. It sends each change to its neighbors, which merge it by
union. In a new session it sends the stops in force and a digest, and gets all orders back if the neighbor's digest differs. A stopped gateway also
says so in its announcements, which idles a site that cannot verify the stop yet.

Gateways countersign the valid orders that they hold, and sign them again after a change of the gateways. An order is valid:

| Operator key | Stop | Release |
|---|---|---|
| In the node's manifest | Always | Always |
| Removed | With one gateway's countersignature | If it is *certified*: countersigned by a majority of the gateways of one revision. A former majority ends no stop that was accepted after the removal |
| Unknown to the node | With a majority of the current gateways | Only one of a version up to 0.3.0, with that majority |

A gateway is among the first to countersign a release only while its round counts most sites under its own revision. It has then
heard of every removal that most sites have stored, whatever disk it has started with. It calls an order delivered once it has stored it,
a majority has countersigned it, and a site has sent it back, a release with that majority.

A node drops a stop once a certified release names it, and keeps every release, at about 500 bytes each. A stopped gateway that holds
256 stops refuses further ones. The last orders of a version up to 0.3.0 stay too, and end the stops of those versions that precede them in sequence and date.
No release names those stops, so a replay of such a request stops the fleet once more.

A removed operator key can release no stop once most sites and a gateway majority have the revision. After a change of the gateways,
that takes a majority of the earlier ones too, unless they are shut down.
