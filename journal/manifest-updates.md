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
