# Relinks, repairs and growth of a running mesh

## Problem

An operator's trial of 0.3.0 found that links could not be edited, that a changed address needed a new key, and that 20 of the first 30 of 200 new sites were
stranded behind others that were not installed yet. Every change of a node's links also ended its open epochs, which a fleet takes for a loss of sites.

## A link change that costs no epoch

| Option | Result |
|---|---|
| Renumber the links and leave the open epochs, as before | A revision that touches most sites would be a mass fault |
| Permute the indexes inside gathers, mixers and audit records | Not built. Each structure needs its own permutation, and the gather's would have to enter its model check |
| **Stable indexes.** An added link is appended, and was down when the open epochs began. A removed one is reset, and stays as a dead link until another takes its index | The gather sees only states that its model check already covers |

A removed link stays open until both ends have released it. The first draft released it 1 s after the node's new links were up. But an epoch on mobile links lasts 3 s, and a
third party's new link may be the one that replaces it. A node now waits for a result whose epoch began after its new links were up, and two usual ages after the revision.

Replacing all links of 60 simulated sites in one revision, while they balance, left a worst error of 0.04% of the command, and 0.11% on mobile links. No status counted
an unreachable site. The two changes were measured only together.

**What failed.** The audit's evidence lists a node's links by index, and the gateway requires ascending ids. With appended links, 3 of the first 60 seeds of
`--random-faults --relinks` named honest sites as liars and cut them off. The evidence is now sorted, and seeds 0 to 199 pass. Of them, 38 exceed the bound on a fault's cost, and 39 without relinks.

## Stranded sites

A site behind NAT whose links are all dead hears no revision, and no new neighbor can reach it. The gateway also cannot tell it from a site that is switched off.

| Option | Problem |
|---|---|
| Give every unreachable site more links at each repair | It never converges, and reaches no site without an address. Not built |
| Keep spare links in the manifest | They fail for the same reasons as the others. Not built |
| **The site polls the gateways with a sealed message** | Every manifest lists the gateways, about 100 bytes each. The period must grow with the fleet, because half of it may be cut off |

With 20 real sites, nftables dropped 8 links and all 4 of a site without an address. It was listed as stranded 5 s after it became unreachable, and in service 3 s after the repair.

## New sites

20 live sites have about 40 free links, so no mesh of degree 8 gives each of 200 new sites a live neighbor.

| Option | Problem |
|---|---|
| Replace links between live sites with links to new ones | It can split the live mesh while the new sites are absent, and gives only 80 links. Not built |
| Let the others become stranded, and repair | One repair after each wave. It remains for batches of over about 25 times the live sites |
| **Let live sites take up to 32 links, if that anchors every new site** | `fleet check` fails until a repair has spread the links |

| Run | All started sites in service | Worst error |
|---|---|---|
| 20 real sites add 200, of which 30 start | 6 s after `fleet add` | 0.46% |
| 200 real sites add 200, which start over 30, 60 and 60 s, on three cores that lost a third of their time to other machines | 35 s; 63 s; 63 s | 1.9%, outside the tolerance for 1.2 s; 1.1% for 0.13 s; 1.8% for 0.22 s |
| 2,000 simulated sites add 2,000, which start over 40 s | 44 s after the revision | 0.013% |

## Pending

A gateway's own list of the sites that it has reached would hide a failed site after the loss of its disk. The settlement log is replicated, and a site moves no power before it has
the site's first receipt, so *pending* means that neither has the site. Between two lists, each site that connects is taken to be a pending one, which can raise an alarm
too long but never hides a fault. The API's `unreachable_site_count` still includes pending sites, because programs wait for it to reach zero.

## Host names

The manifest keeps the address that the name had at signing. That fixes the IP version for the topology, and serves while a name server is down. In a private mount namespace, a
neighbor behind NAT followed a changed `/etc/hosts` within 3 s.

## IP versions

A request states the IP versions that a node can send with. An IPv6 site that stated none was first taken to have only IPv6, so `fleet init` gave it no link at all in an IPv4
fleet, although its host had both. `fleet init` now assumes both where nothing else connects the site, and warns.

## At 100,000 sites

One run each of the development build on a loaded machine, in CPU time. A third of the sites have no address, and their links to each other are missing.

| Dead links and absent sites | Analysis of a census | `mesh status` body, 20 rows / all | Plan of a repair | Links added / removed |
|---|---|---|---|---|
| 1% | 0.30 s | 6 kB / 1.9 MB | 1.3 s | 23,225 / 5,298 |
| 14% | 0.34 s | 6 kB / 14 MB | 2.3 s | 65,489 / 60,752 |

Each revision of 2,500 links takes 0.7 s more to derive.

## Open

- On a busy host, real runs [leave the tolerance](growth-on-real-processes.md) while the new sites start to balance. Two, whose batteries timed out on a starved host, were outside for 36 and 57 s.
- A new site is listed as without a working battery for its first seconds.
- A clearing does not survive the closing of a link. Its transfer goes to the pool, which can exceed the 5 kWh of an undisturbed interval.
- The simulator's checkers assume the first links, so its campaign draws only relinks that change no component.
- A repair does not remember the pairs that earlier repairs have found dead.
- An inlet is chosen without regard to its IP version, and then relays through the mesh.

## Detailed rules

If the live sites' free links do not give each new site one, they take up to 32 neighbors, and `fleet check` fails until a repair has spread them again.
If that is not enough either, the command names the sites without a live neighbor. They appear as stranded when they start, and a repair connects them.
With `--no-publish`, or if no gateway answers, all members count as live.

| [`mesh status`](../docs/control-room.md#check-the-links) shows | `--repair` |
|---|---|
| A dead link | Removes it, unless an end could not get 4 neighbors without it |
| A stranded site | Replaces its links to reachable nodes. The site fetches that revision from a gateway |
| A running site with under 4 working links, or a cut point | Adds links. It exceeds 8 neighbors only to give a site two links, or to bypass a cut point |
| A site with over 8 working links | Moves the surplus to other sites |
| An unreachable site that does not poll | Keeps its links, whose peers hold its replicas, and gives it two running neighbors. If it does run, use `--add` |
| A degraded link, or a site that the [audit](../docs/integrity.md) has excluded | Nothing |

A relink is refused if it would split the working mesh, or leave a site with one working link, now or once the absent sites return. It takes one revision, or one per 2,500 links with the additions first.
A node opens its new links first. It closes a removed one once both ends have been counted in an epoch with their new links, or after 10 s. No epoch is lost, so
the power stays in tolerance. A clearing that is under way settles that link's transfer with the pool.
