# Manifest changes travel as a log of signed differences

## Problem

Members and keys must change on a running fleet. Every change alters every site's manifest, because
the parameters contain the site count and total capacity. A site's memory and traffic must not grow
with the fleet, and a site that was offline or wiped must catch up.

## Options

Only the last was built. The others were rejected from the measured file sizes.

| Option | Bytes per change | Problem |
|---|---|---|
| Flood the whole manifest | 384,148 per site at 4,000 sites; 4,039,682 at 40,000 | Grows with the fleet |
| Each site fetches its signed excerpt from a gateway | 716 and 872 for two sampled sites | All excerpts cross the 48 entry sites: about 30 MB at 40,000 sites |
| Flood the parameters; each site also stores its neighbors' newest signed neighborhoods | Small | After a partition, the changed neighborhood of a site deep in the isolated part has no route to it |
| Every node stores a hash-chained log of signed differences | Add: 672 at 4,000 sites, 685 at 40,000. Retire: 426 and 436 | Disk use and a new site's first download grow with the number of changes |

The log has one mechanism for live changes, partitions, empty disks and gateways. A gateway applies the
same difference to its full manifest. A new site downloads the log from its start even though its
manifest is newer; that keeps every log free of gaps, so one number describes what a node has.

With 4,000 site processes on one loaded 32-core machine, without loss or delay, three retirements were
stored by every node 1.84, 1.34 and 1.25 s after the command started (medians 0.60, 0.30 and 0.21 s).
Nodes with equal revisions send nothing, which a test asserts.

## Details that matter

- **A removed link must first carry its own removal.** If a node applies an update at once, a retired
  cut point loses its link before it has forwarded the update. The sites behind it then refuse their new
  neighbors. A node therefore delays an update until the peers that it drops have acknowledged it, for
  at most 5 s. With that timeout set to 0, `retired_cut_point_forwards_its_own_retirement` fails.
- **A node keeps only a lower bound of each peer's revision**, and resets it to 0 on a new session or
  a timeout. A bound that is too low costs one announcement. One that is too high would leave a wiped
  peer behind forever.
- **Storage runs on a thread per job.** Changes are rare, so 4,000 idle sites keep no extra threads.

## What failed

Retired nodes were first removed from `launch.json` only after a successful submission. The end-to-end
test retired a gateway while the fleet was down, and the next `fleet up` failed, because that gateway
was no longer in the manifest. `fleet up` now removes such nodes too.

## A full disk

A node applied an update only after storing it. With a full disk it ignored a new operator key, and the
fleet delivered -3.47 of -5 MW with all sites counted. Storing first protected nothing that the mesh cannot
supply again, so a node now applies and forwards the update from memory, and retries the write every 10 s.
With the disks of one site and one gateway full (tmpfs), five sites delivered -4.5 of -4.5 MW on the new
key, and both files appeared once there was room.

## Catching up without losing epochs

A node whose link indexes changed left its open epochs, which then had no total. After a partition with ten revisions, the stale
sites applied one per round trip, and on mobile links the fleet had no result for the whole 5 to 9 s. The independent check
missed P1's deadline that way in 3 of 9 runs. A change of a neighbor's ratings did the same, although it moves no index.

A node that knows of a newer revision therefore defers a change of its links for up to 5 s, as it already does for a handover. Other revisions,
such as a revoked operator key, do not wait. [Stable indexes](mesh-repair.md) have since removed the loss of epochs altogether.

## Detailed rules

Each change is signed as the next revision and submitted to the gateways, of which one suffices. Nodes
verify, apply and forward it without a restart, even if their disk is full or hangs. A node that was offline or
lost its data fetches what it lacks from its neighbors, even if they have all been rekeyed or replaced. It stores every update, about
110 bytes per member that was added, and a checkpoint, so that a start replays at most 16 of them.

A revision holds the fleet time at which it was signed, or this host's time with `--no-publish` or if no
gateway answers. It changes no weight or period of an interval that had ended by then, even if the gateways
settle that interval later. It must reach their majority before a period ends to set the next period's weights.
If that time is in the future, `fleet publish` signs one more revision, so that the change applies now.

`fleet retire` is safe at any instant. It first sets the site's ratings to 0 W, which hands its power to the others in a ramp, and removes the site once
the gateways have its last receipt, within one interval and a minute. That receipt waits for a reading of the site's meter, for slow energy registers to refresh, which can take longer,
and until the site has fetched any lost history. The command can be interrupted and repeated.
It is refused before the first step if the removal would split the mesh or leave a site with a single neighbor.
`--force` removes a site that will not return, even if that leaves a single neighbor. Both name each site that falls below 4 neighbors. Until the period ends, a retired site still owes its
share, and a new site owes none. A gateway is removed once [the others can do without it](../docs/gateway-log.md#changing-the-gateways).

- A node with an empty data directory uses its installed manifest until it has caught up. Meanwhile a site
  moves no power, and the commands that a node takes from a removed key end with its catching up.
- A site that reaches neither a neighbor nor a gateway at the addresses that it knows, and has no address itself, cannot catch up. Send its owner a file
  from `fleet export`. A manifest of release 0.3.0 lists no gateway addresses until the fleet's next revision.

- An address is `IP:PORT` or `HOST:PORT`. A host name must resolve where you run `site init` or `fleet set-address`, and the manifest keeps that address too. While
  a link is down, the neighbor looks the name up every 3 s, and tries its addresses of that IP version in turn. A gateway's name is otherwise looked up every 30 s.
- A node is taken to have the IP version of its address, or else that of most members. State another with `--ip-versions ipv4`, `ipv6` or `both`.
  A site with only IPv6 needs four sites that have it too, and the gateways must be able to link to each other. If an IPv6 site states no versions
  and lacks such neighbors, `fleet add` refuses it, and `fleet init` warns and takes it to have both.
- `set-address` and `rekey` replace the links that the new address rules out.

The file `published-revision` has the newest revision that a gateway has accepted, so that no removal is dated twice. A gateway links to one site in 8, from 4 to 16, and in a large fleet to one in 50, up to 48. From 850 sites on, these entry sites are chosen together, for the fewest hops to all sites.
