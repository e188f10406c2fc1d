# Review of the mesh's repair and growth

A model that did not write [the change](mesh-repair.md) read it, and ran real processes against [the manual](../docs/fleet.md). Each fleet had 12 sites of 2 MWh in a ring of
degree 4, intervals of 10 s and a command of 3 MW, on one loaded host. Most cases ran once.

## What held

| Case | Result |
|---|---|
| All 24 links between sites are replaced 0.4 s before an interval's end | The batteries' total stays within 0.02% of the command, and every site saves the interval |
| The gateways then stop for 13 s, and two sites lose their disks, one also its key | Both regain their unacknowledged interval from their new neighbors |
| All links of a site are replaced while it is down, and it returns with an old or an empty disk | It rejoins and saves. With the empty disk, its ledger has 6,407 Wh up to the outage, and its battery 6,407.8 Wh |
| A site that is down gains links by `--add`, a repair follows, and it returns without disk and key | The close is final |
| Removals that split the running mesh or leave one link; an empty `links.csv`; unknown ids; a link between gateways | Refused, with the cause |
| A wrong address for a site and for the only gateway, their restart, and the correction | All 12 sites are reachable at each check, since both nodes still connect outward |
| A directory with a duplicate, truncated, edited or empty request, another kind of file, or a second key for a member's id | Refused as a whole, with the file or the id. A repeated `fleet add` skips its earlier requests, also after a rekey |
| SIGKILL 8 to 36 ms into 16 runs of `fleet relink --links` and 8 of `fleet add`, each then repeated (after the fixes) | Each change takes exactly one revision, which reaches the gateway |
| A fleet that 0.3.0 created and ran, with a request from 0.3.0: relink, host name, new site, lost disk | 2.999 MW delivered, and the ledger verifies |

## What broke

| Case | Effect | Outcome |
|---|---|---|
| `--remove` takes the links of a site that is down | Only working links were checked. One site returned to service with a single neighboring site, which could read its power, and one with none | Fixed: the manifest's links are checked too |
| `--links` or `--repair` is repeated after no gateway accepted the revision | "No link is to change" and exit code 0, while the fleet kept its old links | Fixed: it publishes |
| An editor adds a byte order mark to a request | The file was refused as "not a nexbridge enrollment request", and with it the directory | Fixed |
| One link of a site that is down is removed, and it returns without disk and key | A key share is missing. The close has no statement of the site, and is provisional for all. Without the removal it is final | Open, with a warning from `fleet relink`. A refusal would block `--links` in any fleet with an absent site |
| Successive repairs of one site | A repair adds a pair that an earlier one has removed as dead | Open |

[Known issues](../docs/known-issues.md) also lists three smaller findings: an address that two members share, the wait of `fleet retire` for a pending site, and a false warning
about energy registers, which appears without a relink too.

A setpoint that was sent as soon as settlement ran after the upgrade from 0.3.0 was refused once, because no gateway had the mesh time yet. In a second run, one that was sent 5 s later was accepted.

## Not tested

- Stranded sites and the start of new sites, beyond the existing tests on real processes.
- NAT, IPv6, lossy links, and a host name whose address changes.
- A relink of several revisions, and its interruption. A repeated `--add` or `--remove` is refused, and `fleet publish` sends only the parts that were signed.
- More than 20 members, inlets, zones, and the dashboard.
- A key share that `fleet retire` of a neighbor removes while the site is down.
