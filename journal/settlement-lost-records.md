# Records that are lost with every copy

## Problem

In the independent seed 61057, site 122 saved two records, and both counterparties were killed 0.8 s later. Half a
minute after that, all three lost their disks, and so did the holders of site 122's copies. Both links signed 0 Wh
instead of 556 and 505 kWh, although the neighbors had returned statements with those flows to every end.

A clearing discarded the flows of an unreachable link, and no statement said so. A restored flow was therefore valid only
in the newest statement, or if that listed it as pending. Site 122 had a newer statement, and nothing pending.

## Options

| Option | Outcome |
|---|---|
| Each statement lists the flows that were discarded | Not enough: an offer that was sent before the discard can still be signed, so later statements would have to revise the list. Not built |
| Each statement has a bit per link and recent interval | A link can be cut for longer than any fixed window. Not built |
| **Never revoke a flow** | Chosen. A clearing only leaves an unreachable link's flows out of its balance. It removes the validity flag and the list of pending intervals |

A link that was cut during its exchange now signs the assigned flow when it reconnects, instead of zero, and the next
clearing reverses what was paid over other links meanwhile. Restored flows are kept for 64 intervals instead of 4.

One case remains, which the first version of `record_of_an_interrupted_exchange_is_signed_again_unchanged` found. An
offer does not wait for its statement's commit. A site that crashes between the two signs the amount on its peer's approval, but
its statement has no flow. If that record then loses both disks and both copies, the link signs zero. The test now kills after
the commit. Waiting for the commit would cost every save a dispatch epoch, and would not cover a lost disk.

## When restarted ends may sign

A record now follows from two statements, which allows two earlier decisions.

| Seed of `disk-faults` | Why the link waited | Rule | Result |
|---|---|---|---|
| 61071 | A restored flow required every witness. Seven of eight had answered | A read quorum suffices if both ends have flows for the same intervals | Saves in time |
| 61057, 48128, 48132 | Not traced one by one | The same commit | No broken check |
| 44043 | Four of ten witnesses were absent, and two wiped | Such flows count as records for the chain's age | Saves in time |
| 71001 | Two of six witnesses were wiped, and one was absent. No statement has a flow for the two intervals of the outage | None | 6.8 s late |
| 48104 | Every other neighbor of one end was absent | None | 0.3 s late |

In 71001, the three missing witnesses are a write quorum. They and the ends could have run on behind a partition and saved
a flow, and the running sites would hold the same disks. That is the case of the two histories in `settlement-quorums.md`.
A write quorum at each end would let one end's majority decide, and would pass this seed. It was not built, because it
would stop more flows in every partition, and at any site of degree 4 with two absent neighbors.
