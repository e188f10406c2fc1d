# The gateways' store under a burst of receipts

## Problem

On a cluster, 40,000 sites saved after a median of 24.6 s and at most 44.3 s, against 30 s in P3. `lab/load` reproduces
that on one machine: 26.9 s and 44.7 s. Each gateway wrote 1.8 to 2.0 GB for 48 MB of log, and its pool thread used 12.6
to 16 of its 17 to 23 s of CPU. A receipt changes about ten rows at random positions of a B-tree, and each commit wrote
all the touched pages. The log had one entry in flight, so each entry cost a round trip and two fsyncs.

Only 13.5% of the receipts were matched before the deadline. The late sites repeated their requests, 7.1 per receipt,
which added to the queue that they waited in.

## Each change's gain

40,000 sites, 40 ms round trips, 10 ms of jitter and 2% loss. The three gateways, 144 entry sites and the emulator shared 5 cores,
and each figure is one run. All receipts were filed within 1.6 s, from 4.8 s after the header.

| Cumulative change | Median save (s) | Slowest (s) | Matched in time | Requests per receipt | CPU of the pool thread (s) | Written per gateway |
|---|---|---|---|---|---|---|
| Release 0.3.0 | 26.9 | 44.7 | 13.5% | 7.1 | 12.6 to 16 | 1.8 to 2.0 GB |
| A commit appends its changed rows as one journal record, and they are merged after the burst | 20.5 | 30.5 | 20.7% | 4.8 | 6 to 8 | 160 MB |
| 4 MiB of log entries in flight, [bulk links](bulk-links.md), credits for forwarded items | 19.4 | 23.9 | 67.6% | 3.7 | Not recorded | 150 MB |
| A row cache; signatures and digests on a thread pool | 13.5, 13.9 | 16.1, 16.2 | 100% | 2.5 | 3.4 to 4.7 | 150 to 270 MB |

The pipeline and the bulk links were measured only together. The journal is a new table, so older stores open unchanged.

The model check was extended to two proposals in flight before the pipeline was written. Three larger fault budgets did
not finish in 2 minutes. The pipeline only chooses what is sent when, so the safety argument is unchanged.

## Wrong guess

The serial work was expected to fall to 30 µs per receipt. It is 85 µs, and the profile is flat: copies, allocations and
cache misses in hash maps and B-trees. For 100,000 sites that is 8.5 s on one thread, within a filing window of 6.3 s.

## Since then

[Segments](receipt-segments.md) have replaced the journal and the row cache, and [batches](batch-certificates.md) the single signatures.

## 100,000 virtual sites, alternately

One run of 100,000 real sites saved after 27 s, where `f77484fb` had taken 16 s on other machines. To tell a regression from a starved gateway, both builds ran
`nexbridge-load --sites 100000 --interval 45 --kill-leader-after 9` alternately on one machine of 32 cores. Its host was quiet only during the first pair.

| Run, in order | Time that the cores waited for the host (core-seconds) | Without a fault: median and slowest save (s); links matched | With the leader killed |
|---|---|---|---|
| `f77484fb` | 4 | Not kept | 34,295 sites unsaved after 45 s |
| `d57b1d00` | 2 | **11.1, 13.3; 100%** | **13.1, 15.7; 100%** |
| `f77484fb` | 815 | Not kept | 91,966 unsaved |
| `d57b1d00` | 1,196 | Some unsaved after 45 s | 32.6, 42.1; 10.5% |
| `f77484fb` | 1,511 | Not kept | All unsaved |
| `d57b1d00` | 492 | 24.2, 27.0; 71% | 18.2, 20.4; 100% |

With the leader killed, the newer build is ahead in every pair, and a gateway's CPU time in the quiet pair is the same, 16 to 17 s. So the rig shows no regression.
With a seventh of the time stolen, it gives the figures of the slow real run, 24 s and 71% against 27 s and 76%. **At that size the gateways need cores of their own:** once receipts are late,
sites repeat their requests, up to 7 times each, and add to the queue in which they wait. The rig omits the clearing, so it says nothing about the sites' side.
