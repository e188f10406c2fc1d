# Links on real networks

## Problem

Four ordinary situations broke a fleet of real processes in network namespaces: a throttled uplink, a path that drops long packets without
ICMP, switched-off hosts on a gateway's subnet, and hosts with several addresses or only one IP version.

## Congestion

A site with 6 links receives about 30 kbit/s. At 64 kbit/s one late reply started a collapse. Each timeout repeated the epochs' frames with the
announcement five times, links that were down answered every datagram with another request, and lateness turned the pruning of announcements off.

The table is from the in-memory network with unbounded queues: the seconds until the site was in service with queues under 1 s for good. A *burst* is a
message of 3 kB on each link and direction. Each cell is one run of 90 s, and the rows add to each other except where noted.

| Design | 64 kbit/s | The same with a burst | 48 kbit/s | 32 kbit/s |
|---|---|---|---|---|
| Before | Never; a queue of 18 s | Never; 24 s | Never | Never |
| No repetition within a measured round trip, one segment in flight, and epoch frames paced at 300 bytes per round trip | 30 | 57 | 69 | Never |
| A congested link that is down answers only requests | 21 | 42 | 63 | 69 |
| The same without pacing | 63 | 33 | 63 | Never |
| That, with announcements only to a peer that has recently been a child or reset the link | 12 | 30 | 21 | Never; a queue of 4 s |
| The same while [one slow site did not stretch the period](stragglers.md) | Never | | | |
| **Announcements only to a child, also on links that are down** | At most 18 | At most 42 | At most 90 | Not run |

Pacing drains any queue, and I had expected to keep it (the commit "Try pacing the epochs' frames on congested links, and send long datagrams in fragments").
But a path whose delay rises without any queue looks the same for several seconds. Pacing then delayed the leases, and took the power to 106% of the
command behind a downlink of 0.7 s, and to 0 W behind slow uplinks of the gateways. So no new frame is ever delayed.

The last rule spares the gateways' links: with it, gateways behind slow uplinks elected no initiator in 10 s.
A link first counted as congested from a delay of 300 ms, which overloaded hosts have too. The onset is now 1 s, beyond which the timeout cannot follow; the table predates that.
The reply timeout keeps its cap of 1 s, because every epoch waits for the slowest verdict.

## MTU

| Option | Verdict |
|---|---|
| Probe each link at the start of a session (RFC 8899) | 1.2 kB per link and direction after every restart, for a rare fault. Not built |
| Cut a stream's segments again | Announcements, unreliable messages and relayed bulk datagrams would still be lost. Not built |
| Fragments outside the encryption | Anyone could spoil a reassembly. Not built |
| Authenticated fragments, after four long requests whose acknowledgements name a later, shorter datagram | An overloaded host acknowledges whole batches, which gave 2,543 false verdicts among 100,000 sites, and 13 sites with one among 1,100 |
| **Authenticated fragments, after eight proven losses of one segment** | In use, on the bulk links too. One false verdict among those 1,100 sites |

The exact MTU is not searched: any limit from 660 to 1,231 bytes takes two fragments for a full datagram. A false detection costs 35 bytes per fragment for 10 minutes.

## Dead hosts

Linux charges a datagram to its socket until ARP has failed, which is about 11 kB per dead neighbor. A larger buffer needs `net.core.wmem_max`, and slower probes
would delay the end of every partition. A gateway now sends to addresses that have been silent for 3 s on 8 further sockets of its port, and its bulk
links have another 8. A peer that returns sends first, and is answered on the main socket. A site's 8 neighbors fit the default buffer.

## Addresses

An unspecified address binds one socket for both IP versions. It notes the local address of each peer's newest datagram (`IPV6_PKTINFO`), and replies from it.

## Real processes

One run each, before the last row of the table above.

| Situation | Release 0.3.0 | Now |
|---|---|---|
| A site behind NAT is throttled to 64 kbit/s, with a buffer of 64 kB | Out of service for good | In service throughout the second minute, with round trips of 170 ms at most |
| A path drops packets above 1,200 bytes, and the site restarts | No interval saved, and 150 to 210 kB/s | Every interval saved, and 4.9 kB/s |
| Half of each gateway's 48 entry hosts stop answering ARP | 386 failures of healthy links in 30 s | None |
| Gateways with four addresses listen on `0.0.0.0`, and three sites are behind NAT | Four links down (just before this change) | None |

## Open

- Below about twice its usual traffic, a site may not recover from a burst: at 48 kbit/s its queue still exceeded 1 s after 90 s.
- Only a stream detects a black hole. Until then, long unreliable messages and epoch frames are lost on it.
- Sealed messages, which carry manifest updates to a node without a working link, are not fragmented.
