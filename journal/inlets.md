# Inlets and backlog notices

## Problem

All receipts passed the 144 entry sites, on the links that carry the setpoints into the mesh. At 100,000 sites the busiest relayed 1,242
receipts in 6 s, which is 1.4 Mbit/s. A gateway took them on dispatch's thread and socket. An overloaded gateway also got 5.1 requests per
receipt, because a site cannot tell it from a relay that discards requests.

## Which sites

| Option | Result |
|---|---|
| More entry sites | A node has at most 64 mesh links, and a rebuild waits for every entry site. Not built |
| A second link at each entry site | Frees the gateway's thread, but not the site's uplink. Not built |
| Inlets that the authority lists | Balanced, but each change of the fleet would have to choose them again. Not built |
| **One site in 32, by a hash of its id** | The parameters list only the gateways. A new member may be an inlet, and changes no other |

The receipts per inlet at 100,000 sites, computed from the generated links with equal splits among shortest paths. A receipt has about 880 bytes.

| Mesh | One site in 250: median, maximum | One in 32 | The same without one of three gateways |
|---|---|---|---|
| Random | 235, 383 | 32, 63 | 47, 94 |
| Ring lattice | 226, 549 | 32, 83 | 45, 102 |

The busiest inlet thus needs 0.07 to 0.12 Mbit/s for the 6.3 s of the filing. The mean path to a relay with a gateway link falls from 4.9 hops to 2.1.
Fleets of up to 2,400 members have no inlets, because their entry sites still grow with them. At 4,000 sites an inlet relays about as much as an entry site did.

An inlet runs its link on its event loop, where it relays anyway. A gateway runs all of them on the thread and socket of its [bulk links](bulk-links.md).
An entry site adds 5 hops to its distance, so it is the fallback and needs no second link.

**No header may enter the mesh through an inlet.** A rebuild learns the newest header from the entry sites alone, and could otherwise sign a second one
for that interval. So a gateway floods none to its inlets, and answers their requests for headers only once an inlet has shown it the newest.

## Repetitions

The plan was credits from hop to hop. But with inlets no queue on the way drops anything: an inlet's whole load is a fortieth of the limits. What remains
is the repetition against a dishonest relay, and an unsigned credit would let that relay stop it.

| Option | Result |
|---|---|
| A signed "pending" reply to a poll | The poll waits in the same queue as the receipts. Not built |
| A signed confirmation per request | Doubles the traffic down and the sites' verifications, also without any overload. Not built |
| **One signed notice per gateway and second, with an expiry in fleet time** | It goes only along the paths of outstanding requests, and only while the gateway is busy |

I first called a gateway busy by its replies, which one member could cause with polls, and so hold its victims for ever. Decisions cannot be
inflated, but come too late: each needs the receipts of all neighbors, and 10,000 sites still sent 2.06 requests per receipt. The gateway now counts
the distinct sites whose new receipts it has verified or decided.

## What failed

With the mesh's timeouts, 40,000 sites on the rig collapsed: 47% saved in 60 s, with 14.7 requests per receipt. The emulator was up to 0.66 s late, so
hundreds of links failed after 0.35 s, and their handshakes and repeated receipts prolonged the overload. A stall of a real gateway would do the same. An inlet's
link now repeats only after 0.4 s beyond its round trip, and fails after about 1.5 s. A lost datagram delays a save by that 0.4 s.

The rig's first inlets were whole nodes. 1,400 of them took all its cores for dispatch, and nothing was saved. They now run only the link and the relay.

## Result

`nexbridge-load --sites 40000`, one run each on 3 cores, which the gateways share with the rig. Both runs are limited by those cores.

| | Entry sites | Inlets |
|---|---|---|
| Dispatch's thread per gateway and interval (s) | 1.1 to 1.3 | 0.4 to 0.6 |
| The bulk links' thread (s) | 0.5 to 0.9 | 1.5 to 1.9 |
| Requests per receipt: openings, interval | 3.00, 2.38 | 1.21, 1.36 |
| Slowest save (s) | 21.0 | **26.4** |
| Datagrams | 338,000 | 515,000 |

The saves are slower on these cores, because the rig has 1,250 more threads, and a receipt no longer shares a datagram with others. After that run the gateway's end
stopped probing every second, which halves an idle link's datagrams.

40,000 real sites on 100 hosts, with a host per gateway, in one run that also had [the bodies outside the log](../docs/gateway-log.md): the median save took 14.7 s,
the p99 16.8 s and the slowest **21.9 s**, and 99.3% of the links matched. The run before both changes had 16.0 s and a slowest of 19.0 s. Of the 13 sites that took
over 20 s, six ran on one host, the slowest among them. Why that host was late is not traced. The gateways were nearly idle.

4,000 simulated sites with inlets saved in at most 14.7 s, with all links matched and a slowest response of 0.16 s. Of the fresh seeds 91000001 to 91000300 of
`--settlement`, the same one fails with and without `--inlets`, by a late save. None of 92000001 to 92001000 fails with it.

## Open

- **The rig does not run 100,000 sites on 5 busy cores**, also since its inlets share a few threads: at most 15% of the openings were saved, in two runs. The emulator was up to 1 s late,
  so hundreds of inlets' links failed each second, and the log committed nothing for 16 s. I take the cause to be the gateways' links, whose window yields to any queue.
  [100,000 real sites](where-the-time-goes.md#100000-sites) did not show that. It is open whether a real network with such delays recovers.
  Its profile did find a scan of all inlets per forwarded query, about a quarter of the pool's thread in that overload. The gain of its removal was not timed.
- Of the seeds 93000001 to 93000400 with `--inlets`, 93000126 failed. Its five sites are all entry sites. With 5 gateways and round trips of 200 ms, single saves took 9 to 13 s
  without a fault, with and without the setting, and 8 to 9 s when the inlets were added. One site then missed a clearing. Two later seeds of that kind had this cause:
  the replies to a gateway's probes cleared the retransmission timer of each link above 120 ms, so a lost segment blocked its stream for up to 6 s. A probe now repeats it.
- The rig's virtual sites reach their inlet in one hop, and its inlets run no dispatch. Only real fleets show what the inner hops cost.
- A dishonest member could file for an interval whose header it has not seen, and read that header from its history through an inlet. That matters only if no
  entry site gets the header before every gateway loses its disk.
- Of the fresh seeds 97000001 to 97002500 of `--settlement`, three failed `neighbor_counterparties` before that fix, all with round trips of 200 ms. They pass with it, although it also redraws
  their losses. With it, none of 97002501 to 97002700 fails with `--inlets`, and none of 97004501 to 97004620 with `--long-intervals`.
