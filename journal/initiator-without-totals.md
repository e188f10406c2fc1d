# An initiator that is heard but gets no totals

## Problem

Nodes followed an initiator for as long as its announcements arrived. At [100,000 sites](stragglers.md#real-hosts), one finished no epoch for 66 s, and the fleet stayed at 0 W.
A gateway whose downlink drops datagrams over 200 bytes shows the same among six sites. That test had a second cause: the gateway's links stay up, because acknowledgements are short,
so a successor's epochs waited for its offer for ever. Any site or gateway behind such a path stopped all epochs.

## Design

- The initiator states that its totals are overdue. Any other gateway's term then outranks its own, and the gateways start one after a random delay. Meanwhile it renews its last
  result only if it is a quorum by itself, so a fleet with one gateway loses nothing. Otherwise [the successor renews it](bugs/overdue-initiator-keeps-renewing.md).
- They are overdue when no child has sent a sum for 8 s and for three epochs, when there has been no total for 50 s, or when the last result can no longer be renewed.
- A successor waits twice as long for its first sum as its predecessor has needed or waited.
- An epoch of the current term resets a link that lacks the peer's offer although the peer has acknowledged a datagram that was sent 2 s later. That does not apply behind a standing queue.

## Options

| Option | Result |
|---|---|
| The initiator falls silent | Reasoned: a fleet with one gateway would stop while its result is still renewable, and two faulty gateways could alternate |
| One timeout of 8 s for a total, with the backoff | Built first. A site that withholds its sum was not suspended within 60 s: an audit needs one initiator for up to 42 s. Such a site cannot withhold the sums of the other children, which tells the two cases apart |
| No backoff | A ring of 60 sites whose epochs take 15 s had no result after 60 s |
| Only the timeouts, without the expired result | Where the gateways have no links to each other, the fleet was at 0 W from 7 to 12.2 s after the fault. It now recovers within 10 s, and with such links its power never changes |
| No reset of a link without an offer | The fleet is at 0 W until the path recovers |
| That reset behind a queue too | The queue of a site at 48 kbit/s exceeded 1 s. That build also had two more bytes per announcement, and I did not separate the causes |
| That reset for unacknowledged sums too | Reasoned: the faulty initiator would get a total of itself alone after 2 s, and lease it |

## Open

While such a node runs, each epoch takes 2 s longer, so a loss is covered that much later. A node that can send offers but no sums still stalls the epochs, like a site that withholds them.
200 random fault runs from seed 88001000 have the same verdicts before and after. None of this has run on a large real fleet.
