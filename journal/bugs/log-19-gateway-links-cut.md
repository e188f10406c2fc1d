# LOG-19: settlement stops if only the links between gateways fail

**Found by** a model tester of the cluster.

**Symptom.** No site saved, although every gateway was reachable through sites.

**Cause.** The log uses only direct links.

**Fix.** A gateway without direct links to a majority, or one that waits for answers after a start, floods a signed beacon
every second. Each site remembers from where it first arrived. A gateway that hears it and has no direct link answers with its own, and
both run an encrypted session along those routes, with the links' stream for reliable messages. The pool sees it as a link.

Sites forward only datagrams. Reliable messages from hop to hop would still need retransmission after a change of the route, and
would let one site fill another's queues. Routes to every gateway at all times would cost traffic in every healthy fleet.

**Test.** `sites_save_while_the_links_between_gateways_are_cut`, `emptied_gateway_copies_the_log_through_the_sites` and
`changed_reflected_and_earlier_sessions_packets_deliver_nothing`.

**Cost.** While a gateway lacks its peers, also because they are down, every link carries a beacon of about 100 bytes per second.
A dishonest site that forwards beacons first and drops packets can still stall the tunnel. Its throughput was not measured.
