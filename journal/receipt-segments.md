# Receipts in segments, claims in the log, and snapshots

## Problem

Every receipt passed through Raft and about ten rows of SQLite. After [the first changes](gateway-store.md), the pool's thread still took
85 µs per receipt, and 100,000 sites on the rig saved after 42 s. The leader sent 1.2 kB per site to each follower. The log was never compacted, so an emptied
gateway replayed all of it before it voted: 826 s for 1.17 million receipts, which is 5 to 7 hours for a month of 4,000 sites.
The rows' B-tree made a receipt 1.5 times dearer at that size.

## Design

| Part | Choice | Instead of |
|---|---|---|
| Bodies | The receiving gateway sends them to all others in a bundle, named by its hash. A follower **delays** an `Append` until it has the bundles | Waiting for a majority to confirm the bundle before the claim is proposed. That costs a round trip, and has a race: the confirming gateway is emptied and recovers before the claim is in any log. To Raft, a delay is nothing new, so its model check still applies |
| Claims | About 340 bytes, with whole commitments | Tags of 8 bytes, which would make 140. Without a secret key, two sites find a collision in 2^32 steps and match different amounts. A key has to survive rebuilds and changes of the gateways |
| Period sums | The verifying gateway adds the receipt to the sum that it expects, and the claim has both values | 18 µs of curve arithmetic at every gateway, for which the pool's thread waited |
| Snapshots | The outline of terms and voters stays whole. A replica sends its snapshot only instead of a command that it cannot read | Compaction in `noraft`. Recovery, repair and replication would each have needed a case for it; now one field of a suffix serves all three |
| Checkpoints | A rule of the state machine, so every gateway writes the same bytes | A command of the leader. A migrated log has none, and its replay would hold a month in memory |
| History | A second, sorted copy of the bodies at each checkpoint. The bundles are then deleted | Keeping the bundles' files for good. They differ between gateways, so backfill and repair would go receipt by receipt, with an index that grows. Equal files need one transfer of verified pages for backfill, repair and snapshots |
| Lookup | A binary search over the segments by two counters per site that only grow | A B-tree, which is what made age expensive. Back pointers fail for a restoration, which adds receipts from the newest to the oldest |
| Newest receipts | Each segment repeats those of the sites without a new one | Putting them in the snapshot, which doubles the writes at 100,000 sites |
| Signatures | Stay in each gateway's SQLite, by log index | In the segments, which would then differ |

The state is a map of rows and one short chain per site. A new kind of state is a new `Table`, and is in the snapshot without further code.

The migration rewrites each old entry as claims and a bundle, at the same position, and the normal replay writes the segments. The old
signatures verify afterward, which shows that the new state machine derives the same acknowledgements.

Two results of a rebuilt log are no longer exact functions of all history. Restored matches are kept only while the peer can still file their interval.
And if a site has reported a receipt and then files that sequence anew, its neighbor may wait for the site's next report where it formerly did not.

## Roofline

Per receipt of the fleet, on the pool's thread, from the costs of the parts at about 2 GB/s for hashes and copies and 100 ns per cache miss:

| Work | µs |
|---|---|
| A third of the requests and replies: decode, hash, certificate | 2 |
| Bundle: hash, copy, write | 2 |
| Claim: encode, store, read, decode | 2 |
| Apply and match: about 25 cache misses | 3 |
| Leaf and batch | 1 |
| Checkpoint, after the deadline | 3 |
| **Sum** | **13** |

Measured, it is **37 to 42 µs** at a follower and 48 to 53 µs at the leader, against 85 µs before. That is three times the roofline. The three gateways, the rig
and the emulator shared 5 cores and their caches. The profile is flat: applying 14%, the checkpoint 15%, the sites' requests 11%, proposing 9%, SQLite 7%,
and across all of them the allocator 20%. For 100,000 sites it is about 4 s of the 6.3 s in which they file, since the checkpoint follows the deadline.

## Results

The rig on 5 cores, one run each. The second row includes the batch certificates, whose gain was not separated, and precedes the inlets and the cache of trees.

| 100,000 sites | Median save (s) | Slowest (s) | CPU per gateway (s) | Of that, the pool's thread |
|---|---|---|---|---|
| Before | 30.9 | 42.2 | 25 to 29 | 8.5 |
| After | 24.4 | 28.2, with 91% of the links matched | 13 to 17 | 6.1 to 8.1 |

Both runs were limited by the cores. With 40,000 real sites and a host per gateway, the pool's thread used 3 s. The median save took 14.7 s, the 99th percentile
16.8 s and the slowest 21.9 s, and 99.3% of the links matched. The sites' hosts were the limit there.

`nexbridge-load --sites 4000 --interval 1 --age 2000000`, one run on a memory disk. Each row is 200,000 receipts, and the figures are those of g0, a follower:

| Stored receipts | CPU per receipt (µs) | Of that, the pool's thread | Emptied gateway: `running` | Has all files |
|---|---|---|---|---|
| 0 to 0.2 million, with the start | 149 | 49 | 11.6 s | 19.5 s |
| 0.26 to 0.46 million | 122 | 42 | | |
| 0.86 to 1.06 million | 122 | 42 | | |
| 1.86 to 2.06 million | 112 | 37 | 21.7 s | 340 s |

The sites kept filing 4,000 receipts a second during both recoveries, and the second had fewer cores. What an emptied gateway needs before it votes is one
state, one segment and the entries since, whatever the age. A month has 35 million receipts, which was not run.

## What failed

- The first segments held two receipts per site: the previous newest one was repeated even if the site had a new one. A test that damaged the older
  segment still found the receipt.
- Missing bundles were requested in the order of their hashes. That made the traffic's sizes depend on the receipts' content, which the privacy test
  of side channels refuses, and let the oldest delayed message wait longest.
- The model check's start depended on the hashes of its messages. One more field left a replica recovering in the initial state, and five checks failed.
- Each reply rebuilt the Merkle tree of its batch, at 63 hashes. A cache of the trees removed that.
- With one gateway, the first version could not start after a flipped bit in an entry since the snapshot. Such a gateway now stores each entry twice,
  as every gateway stores its state.

## Evidence

The model check starts from a log that two replicas have compacted, with a bad disk, a proposal and a further snapshot, an election, or a restart.
It checks that every command is on the disk or under a snapshot of a committed entry. Half of the random schedules take snapshots and discard
messages. The bundles are outside the model: `tests/gateway/segments.rs` loses them, and damages bundles, segments and commands.

## Open

- The leaves and signatures of the batches, about 85 bytes per receipt, stay in `pool.sqlite`: 3 GB a month for 4,000 sites. They are appended, so they slow
  nothing, but `gateway backup` must copy that file between two bursts. One database per period would bound it.
- An emptied gateway fetches no signatures. It asks for them per receipt, so it serves old receipts only while a majority runs.
- A bundle or a newest segment that is damaged at every gateway stops the checkpoints, and the state then grows by 250 bytes per receipt.
- A checkpoint plans its segment and encodes the state in one step. That grows with the sites, and would exceed the election timeout near 1,000,000.
- The snapshot has every header, about 14 MB a year.
- The rig shows the loss of the leader only at 10,000 sites.
- The backfill has 2 MiB in flight, because the log's messages queue behind it. That gave 7 MB/s at 2% loss, or 1.5 hours for a month of 4,000 sites.
- A restart replays the entries since the snapshot, and reads all bundles.

## Detailed rules

The gateway that receives a receipt verifies it, and sends it to the others in a *bundle*. The log orders only a *claim* with
its hash and its links, and a gateway confirms an entry only once it has those bundles. So a saved receipt is on a majority's disks.

At a *checkpoint*, every gateway writes the receipts since the last one to a *segment*, and the rest of its state to a snapshot. That happens at
the deadline of a period's last interval, and at the first deadline after 32,768 receipts, or after three per four sites, or 8,192 entries.
The entries and bundles before the previous snapshot are then deleted. No receipt ever is.

| Path in `settlement/` | Content |
|---|---|
| `pool.sqlite` | The newest entries, and the gateways' signatures for all periods. A running gateway locks it |
| `bundles/` | The bundles of those entries |
| `segments/` | The last two snapshots, the segments of the running period, and the newest segment, which has every site's newest receipt |
| `archive/period-N.*.segment` | The other segments. A file never changes, and is the same at every gateway. The directory may be a link to a slower disk. While it is not writable, the files stay in `segments/`, and `description` says so |

Every entry, bundle, page and row has a checksum, and each row names the next, so a read notices a changed or a missing one.
A gateway reads all of them in the background, at 1 MiB/s and with a pause of 30 s between passes. While `archive/` is an
empty directory or a dangling link that has had files, it only reports that in `description`, because the disk may be unmounted.

Above 100,000 sites, the deadline for matching is 0.2 ms per site.
