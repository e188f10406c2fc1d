# Link faults ride on the census

**Problem.** With 9 of 62 links dead and a site on its last link, status had no warning, and `fleet check` passed, because it reads only the manifest.

## Options

None of the rejected ones was built.

| Question | Chosen | Rejected |
|---|---|---|
| What does a site report? | Its faulty links, by the peer's id | A bit per link in its entry: the bits' order depends on the manifest's revision, and every change of a link would change the digest and list all sites again |
| When? | In every census, so every 30 s | Only after a digest of the faults has changed: it doubles the delay, and a large fleet's digest always changes |
| When is a link dead? | Both ends report it down for 10 s | One end: for a moment, that is true of every link of a restarted site |
| When is it degraded? | 4 failures of one session in 5 minutes | A measured loss or round trip: the service sees only a link's failures. So a slow link that never times out is not shown |
| What is a cut point? | A site whose failure cuts others off from all gateways | That of `fleet check`, which ignores the gateways: an entry site with no other link is then an island, although it follows commands |
| Where is the graph analyzed? | On a blocking thread, once per census | On the node's thread, which it would stall for half a second at 100,000 sites |

A link's state depends on no charge level, and a wiretap sees it anyway.

## Figures

A random mesh with every seventh link dead, in a debug build on a busy machine, one run each.

| Sites | 50 | 4,000 | 100,000 |
|---|---|---|---|
| Analysis | 0.3 ms | 13 ms | 590 ms |
| Building the reply of `/v1/mesh?limit=20` | 0.06 ms | 0.05 ms | 0.09 ms |
| The same without a limit | 0.09 ms | 7 ms | 250 ms, 21 MB |
| Faults in one census | 0.2 kB | 20 kB | 660 kB |

## Open

- The neighbors of an unreachable site report their links to it in every census, about 50 bytes per such site and hop.
- A census carries at most 131,072 faults. Beyond that, some dead links show as working.
- Nothing repairs a dead link yet, except a new key or a manual change of the network.
