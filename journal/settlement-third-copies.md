# Third copies while the holder is down

## Problem

Each end gave a link's third copy to one fixed neighbor. The independent check killed both holders of a
link, and wiped both ends 80 s later. Records that had been saved 66 and 36 s before were lost, and the
link signed zeros for their intervals, although each end had three other live neighbors. The random
campaign cannot find this, because it never wipes two neighbors.

## Where copies go

| Option | Outcome |
|---|---|
| Every record to every neighbor | With 6 links, 30 record copies per site and interval instead of 6. Estimated at 2.5 times the disk use, plus further commits in the seconds that load a machine most. Not built |
| The whole series to the next live neighbor | A year's history takes hours, and the newest record comes last. Not built |
| **Unconfirmed records to substitutes** | No traffic or storage without a fault. Chosen |

A substitute is added when nobody confirms, not only when the holder is unreachable: a holder with a
full disk answers and stores nothing. A substitute's series has gaps, so it has a subject of its own.
Otherwise a substitute that becomes the holder would never get the older records. A restore that meets
a gap waits until another neighbor has filled it.

The choice of neighbors and its times depend on reachability and confirmations, never on an amount.
With 4,000 simulated sites, the save time was 5.3 s (median) and 7.5 s (maximum), against 5.4 and 7.6 s.

## When two restarted ends may sign

| Option | Outcome |
|---|---|
| After one holder has answered, as before | A holder that returns knows nothing of the substitutes' records. `restarted_ends_wait_for_an_absent_substitute` fails |
| Wait for all only if a neighbor reveals a lost disk | Two old disks with absent substitutes look exactly like an outage. Unsafe, not built |
| Always wait for every neighbor of both ends | Any restart across an interval's end next to a dead site misses the 30 s. Not built |
| Wait for all, unless a ledger lacks at most the last ended interval | Chosen at first. `settlement-quorums.md` replaces it |

That last record was saved less than an interval before the start, which the promise does not cover. The
exception also removed the independent check's late save, where two restarted ends waited 30.2 s for
holders behind a partition. The price remains for longer outages: an absent site then stops its
neighbors' links. We concluded that no rule can avoid that and stay safe, because the absent site may hold
the only copy. That is true only of rules for the restart alone.

## A record that one end has saved and the other holds as pending

The independent check wiped a site 0.45 s after it had saved a record, and its counterparty 43 s later.
The counterparty had never learned of the save, so it made no third copy. Its next statement then
invalidated the flow at the restore, and the link signed zero.

| Option | Assessment |
|---|---|
| Give the holder a copy of the pending record | Not built. It would have to be restored as pending, and the holder's series has one entry per interval |
| **List the pending intervals in each statement** | Costs 4 bytes without a fault. The restored flow stays valid, and signing it again yields the same bytes |

`settlement-lost-records.md` replaces that list: a flow is no longer invalidated.

## Other faults that the campaign found

| Seeds | Cause | Fix |
|---|---|---|
| 6124 | A wiped site got its statement back while it was clearing the same interval. Its own statement, all zeros, replaced the entry, while the summary kept the sum. 16 kWh were lost | The own statement is dropped |
| 6782 | A register at zero took blank readings as confirmations. What it counted in 32 s looked like a replaced meter, and 17 kWh were lost | A blank reading confirms nothing |
| 7272, 7567 | A power loss just after a reset lost up to 5 s of energy | A suspect reading synchronizes a checkpoint |
| 447, 7775, 7925, 9668 | Neighbors kept checkpoints in memory, so a disk loss in a fleet-wide outage lost the share since the last statement | They go into the checkpoint file, which is written anyway |
| 5559, 7761 | A jump to a small value was booked as a reset, 10 and 37 kWh, because the rating could explain it | Between consecutive readings, twice the measured power must explain it |
| Three of the independent check | Two wiped neighbors took each other's empty answer for a restored history, and stated zero for past intervals | A site without statements waits for every neighbor, unless it is evidently new |

The first regression test for 6124 passed without the fix: an attempt among idle neighbors ends before
a restore can arrive. It now pauses a neighbor to keep the attempt open. Every change of a message's
size reshuffles a seed's losses, so marginal seeds come and go: 6121 and 21780 passed before any fix that
concerns them.
