# Restarted ends next to an absent site

## Problem

Two ends that had both missed two intervals waited for all their neighbors. After a fleet-wide outage
from 40 to 105 s, one of 60 simulated sites that stayed down kept 308 of 2,688 due copies unsaved.

No rule for the restart alone can do better. Take two histories. In one, every site stops at 40 s. In the
other, the ends and one neighbor run on, save two more records, and the ends are then rolled back to 40 s.
If that neighbor is absent at the restart, all running sites have the same disks in both. P3 demands a
signature in the first, and P4 forbids a different one in the second.

## Options

| Option | Outcome |
|---|---|
| Any one neighbor vouches that a ledger is not old | Wrong if that neighbor stopped when the disk image was taken, which `restarted_ends_wait_for_an_absent_substitute` does. Not built |
| Ask only the holder and the substitutes | An old ledger does not know who became a substitute later. Not built |
| Detect a rollback from file times, or from the meter | A block-level snapshot keeps the former. An idle battery does not move the latter, and the decision would show a private value. Not built |
| Skip the doubtful intervals and merge a returning branch | The chain becomes a graph for every verifier, and those intervals stay unsaved. Not built |
| A majority of the neighbors vouches | `records_survive_any_sequence_of_neighbors` fails (run together with the removal of restored flows), and so does the second history |
| **The same, and a link gets a flow only while half of them are reachable** | Chosen |

The last option changes the second history: its records are zero. Ed25519 is deterministic, so signing
them again gives the same bytes. The reproduction now saves every due copy, and so does an outage after
which 8 of 80 sites stay down. Without faults, 4,000 simulated sites save in 5.3 s (median) and 7.5 s
(maximum), as before.

The first version counted any witness that answered. The independent check wiped both ends and five
witnesses at once (seed 41039). Their empty answers formed a quorum, and the link signed zeros although its
holder was back 3 s later. We had dismissed that as a third lost disk. A witness now vouches only once its
own neighbors have had 2 s to return a statement that it lacks.

Of the independent check's late saves, seed 21075 now passes; it also needed the fleet time that nodes now
keep across restarts. In 21198 the trace lacks the first save, and the check takes the next interval's.
Seeds 21136, 21145 and 23179 are 2 to 5 s late, because 5 of 9, 3 of 6 and 7 of 12 witnesses are absent or
have lost their disks. That is the case of the two histories, so those links wait.

## Cost

| 50/50 partitions | Without the write quorum | With it | With an early start below such a link |
|---|---|---|---|
| 80 sites, carried after 200 s | 23 kWh | 485 kWh | 482 kWh |
| 4,000 sites, cut for 10 of every 15 s: carried at the end | 0.7 MWh | 6.5 MWh | 12.9 MWh |
| The same: save time, p50 / p99 | 6.8 / 9.9 s | 9.6 / 25.4 s | 7.0 / 9.9 s |

The save time was a surprise: groups that the rule cut off waited 8 s for the fallback, and the next
partition then caught their signing. With 10% of 80 sites killed, the carried energy did not change. A smaller
write quorum would carry less, but would tolerate fewer absent sites at a restart. P3 allows a delayed
payment in a partition and forbids a late save, so half was kept.

The quorum is counted when a clearing starts. Waiting for confirmed statements before signing would close
the remaining window of a few seconds, but a partition in that window would then block the save. Not built.

## Records that are lost before their third copy

| Option | Outcome |
|---|---|
| Copy the record when the second signature is made | It is not saved yet, so the holder needs a second copy to restore it as saved. Not built |
| **Put the flows in the statement** | Every neighbor has it several steps before the save, without a further message. Chosen |

At first a restored flow was discarded like any other if the peer was unreachable at the next clearing,
and seed 23047 still signed zero. With that fixed, none of the 200 seeds from 23000 changes a saved record;
15 had before. A year's ledger grew from 552 to 676 MB, part of it through larger checkpoints.

For a fork, rewinding to the common ancestor needs deletions in the ledger and at the holders. An outdated
third copy ends after its first differing record, so replacing one record is enough for it.

The new counts in a link's state exposed an older race. A restarted site could acknowledge a state that
was built for its former session, and its neighbor then never returned its checkpoint: 1.3 kWh of share
were lost in `site_recovers_from_any_disk_at_any_step`.

## A change of key

| Option | Outcome |
|---|---|
| Seal the history again, as before | Hours for a year, during which the site's disk has the only usable copy |
| Ask for the old key file | It may be lost, which is a reason for the change. Not built |
| Keep the sealing key in the ledger | A copy for an auditor would open all future backups. Not built |
| **Keep it in a file of its own, and give the neighbors the former keys** | A site with 60 intervals survives a disk loss 1.2 s after the change. Chosen |

## Scans on every advance

`assign_substitutes` takes 1.1% of the CPU time of a simulation of 300 sites with 30 s intervals, and
`update_evidence` 1.0% (`perf`, with inlining off for both). A real site also pays for system calls, so
neither got a cache.
