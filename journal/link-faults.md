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

## Detailed rules

| Term | Meaning |
|---|---|
| Dead | Both ends are reachable, and report the link as down for at least 10 s. Check their firewalls and addresses |
| Degraded | The link has failed 4 times within 5 minutes, without a restart of either end. It still counts as usable |
| Stranded | The site runs, but has no path through the mesh. It then polls the gateways directly: within 10 s in a fleet of up to 250, and otherwise within 20 ms per site, or 0.3 ms if it has no link at all |
| Cut point | A site whose failure would cut its *dependent sites* off from all gateways |
| Depth | The hops from the nearest gateway to the farthest site. Each adds a link's delay to the response |

`mesh status` lists the *weak* sites: cut points, sites on their last link, and the ends of dead links. It exits with 1 if there is one, a stranded site, or no gateway with fresh figures and the majority.
[`fleet relink --repair`](../docs/fleet.md#repairing-the-mesh) mends them. A dead link or a stranded site is a warning in `status`, and the dashboard draws the 12 weakest sites. The figures follow a change within about 40 s.
[`fleet check`](../docs/fleet.md#checking-a-mesh) judges only the links that the manifest lists.
