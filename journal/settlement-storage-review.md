# Review of the gateways' settlement storage

A model that wrote none of the code reviewed the [receipts' segments](receipt-segments.md) on a release build of `5bcb80e1`. No person has.
With three gateways, no run lost or changed a saved record, and none stalled settlement for good.

## Findings

| Finding | Cause | State |
|---|---|---|
| After a killed `gateway backup`, the same command fails with "File exists" | It leaves `NAME.part` | Fixed in `51b57b69` |
| While the archive's disk is unmounted, `gateway backup` succeeds with an empty `archive/` | It ignores `archive-in-use` | Fixed in `51b57b69` |
| A gateway that discards an unusable state then fetches the history below the unmounted mount point | `archive-in-use` moves to `settlement.corrupt-TIME/` | Fixed in `51b57b69` |
| A close that needs a file in cold storage fails with "a majority of the gateways did not answer" | An unavailable receipt is polled like a missing signature | `51b57b69` adds this cause to the message, which names no file |
| An emptied gateway counts the files in cold storage as missing until they return, so the manual's wait before the next disk does not end | The `.offline` markers were on the lost disk | The manual now says to create them again |
| After `fleet rebuild-log`, moving period 0 to cold storage makes later periods' closes time out, until the files return | A segment is named after the open period at the previous checkpoint, which is 0 in a new log | Fixed: it is named after its receipts' latest period |
| With one gateway and one damaged segment, an emptied site regained no receipt of the older, intact segments | `read_history` fails if its first receipt is unavailable, and the site asks from the newest to the oldest | Fixed: the lookup skips unavailable receipts, in steps that double |
| The changelog's steps for 0.2.0 had three lines of those for 0.3.0 inside a sentence | An edit matched both sections | Fixed |

The sixth is more general: a segment could hold later periods than its name said. After a migration with periods of 9 s, one was named 1 and the next 9.

## What was tried

Each fleet had real processes, 3 gateways, 4 sites, intervals of 3 s and periods of 3 intervals, and ran once. After each fault the sites' saved records
were compared with their earlier exports, and the gateways' segments with their earlier hashes, unless the log had been rebuilt. At the end one site lost its ledger and had to
regain every record, `ledger verify` had to pass, and the closes of the first two periods had to equal those before the faults.
The scripts are in the commit "Add the scripts of the settlement storage's review".

| Faults | Result |
|---|---|
| 40 SIGKILLs when `segments/` changed, 16 of them of all gateways. 27 left an unfinished file | Passed |
| Each disk emptied twice in turn, with 4 SIGKILLs in each recovery. Also with 32 sites | Passed |
| A stopped gateway's `pool.sqlite`, its write-ahead log, bundles, states, segments, archive or all of the last four: flipped, deleted, emptied or halved. The 28 cases rotated over the gateways | Passed. A deleted archive's directory must be removed, as `description` says |
| 26 of those cases at a running gateway | Passed, except that two gateways kept their empty archive directory, and so served no old period |
| One gateway down for two periods, then the second down and the third damaged, in 5 ways | No `running` gateway until the second returned, then passed |
| The newest segment emptied at all gateways while a site was down, then copied from a backup to one | Saving went on, and all were repaired |
| A backup of each running gateway restored in turn, one without the archive. Then all at once, and a rebuild | Passed |
| A rebuild after the loss of two disks, of three, and of three with their archives kept. A backup from before the rebuild restored after it | Passed |
| Four periods in cold storage, with an emptied gateway, an emptied site and a site with an old ledger. Then back at one gateway | Saving went on, and all records returned. Only a gateway with the files serves their close |
| Migration from 0.3.0 with 24 SIGKILLs, 6 of them before the new database was installed | Passed |
| Migration with damaged files at two gateways, with a different emptied archive file at each, and with an empty disk. A backup of 0.3.0 restored afterward | Passed, also after deleting the old files and emptying each disk in turn |
| One gateway with flipped bits in its bundles, or in its newest segment | The first passed. The second is the seventh finding |

## Not tested

- Inlets, which need over 2,400 members. Merkle certificates only as far as these small fleets use them.
- Migration from 0.2.0.
- Power loss. SIGKILL keeps the page cache, so no run tests an `fsync`.
- Full or slow disks, lossy links, five gateways, and a change of the gateways during a backfill.
- Checkpoints by count, and files that take more than one step to write. The backfills took about a second, so few kills can have hit one.
- The commits after `5bcb80e1`, except that the reproductions of the first three findings pass with their fix.
