# A Raft log that distrusts its own disk

## Problem

The first release let neighbors vote on what was saved, and saved records changed when a group of disks
was lost. Settlement needs one order of headers and receipts that survives one empty or old gateway disk.
Raft alone does not give that: a node that has forgotten a vote or an entry can elect a leader without a
committed entry. An empty disk can be recognized, but a restored backup cannot.

## Library

| Option | Finding |
|---|---|
| `noraft` 0.7 | Chosen. No I/O, no clock, no dependencies. It holds only terms and indexes, so the commands stay on disk and the log can be as long as the archive. We read all of its `node.rs` |
| `omnipaxos` 0.2 | Not built. The choice was made after reading `noraft`, which was enough |

Two of its habits needed care. It drops a conflicting suffix without an action, so the wrapper compares
last positions after every call. It also answers each reply of a lagging follower with the whole
remainder, so the wrapper keeps one message with entries in flight per follower, of at most 1 MiB.

## Recovery

Unless its disk is known to be current, a starting replica probes all other gateways with a nonce, copies the newest log, takes the
highest term, and abstains in it. An entry that it once confirmed is in the log of the leader that sent
it, and a term in which it voted is on the candidate's disk. A majority of the answers is not enough,
because the one missing may be exactly that leader. Votes are never stored, since every start abstains.

| Alternative | Why not |
|---|---|
| Recover only from an empty disk | A backup passes as intact |
| Rejoin as a new member through a change of the configuration | Needs a leader, so it deadlocks when all restart at once |
| Snapshots | The receipts must be kept anyway, so a new gateway has to copy them all. Without compaction there is one transfer path instead of two. The cost is a replay of the whole history, which [later decided for them](receipt-segments.md) |

A generation is the upper half of the term, so the newest-log rule covers it without a special case.
With all disks empty, the gateways cannot tell a loss from a first start. The sites can: each shows its
newest certified header when a link comes up, and a leader that lacks it proposes nothing. Rebuilding by
itself at that point was rejected, because its result depends on which sites are present, and a person
can wait for them.

## Restarts with a majority

At first every start recovered. On real machines, a gateway that was killed for 1 s while another was cut off then
stopped all saving for 50 s. Now each commit also writes a keyed hash of the log's state to a file in memory. That file
is either current or absent, so a disk that matches it has lost nothing on this machine, and the replica resumes as in plain Raft.

The gateway may have run on another machine meanwhile. It would have recovered there, which registers a random
incarnation with all gateways. So a resuming replica first has a majority confirm its incarnation.

| Alternative, none of them built | Why not |
|---|---|
| The sites' signed headers and acknowledgements as a fence | The sites that hold them may be cut off with the missing gateway |
| The inode's change time | It detects a copied file, but not a restored volume |
| Trust the disk if the reachable neighbors have seen nothing newer | It is always live, and fails exactly in the execution below. P3 allows a delay, but no change |
| Two gateways that run alone promise not to pair with the third | A reboot of either then needs only the other, but another connected majority is blocked instead |
| The same promise as a lease | It must expire within P3's 30 s, which is shorter than a reboot |

A replica also remembers the newest position of its first complete answers. If a second disk is emptied during its copy, which
takes hours for a month's log, any log that is as new suffices. A gateway without a log and without a leader withdraws its route,
so that sites with empty ledgers reach one that has their receipts, instead of staying idle.

## What no design can do

Sites `s` and `t` have signed a record, and `t` has filed its receipt.

1. g2 is cut off. g0 and g1 accept the receipt of `s`, and acknowledge `t` as its counterparty. Then g0 and `s` are
   cut off instead, and g1 reboots from a snapshot taken just before that receipt.
2. g1 is down for that whole time and reboots with its disk intact. g0 and `s` are cut off, and `s` has lost its receipt in a crash.

g1, g2 and every connected site are in the same state in both. S1 requires the counterparty of `t` to be `s` in the first,
and the pool in the second. So they must wait in both, unless something outside the disk survives the reboot, such as a
hardware counter. With two empty disks, the first execution needs no cut-off gateway, only an absent `s`. A real fleet always
has absent sites, so a rebuild remains a person's decision.

## Evidence

`model_check.rs` explores the real code, three replicas, from a running cluster, with one old or empty disk.

| Proposals, elections, further restarts | States | Result |
|---|---|---|
| 0, 0, 1 | 1,417 | Holds; in every test run |
| 1, 0, 0 | 2,144 | Holds; in every test run |
| 0, 1, 0 | 13,383 | Holds; in every test run |
| 0, 0, 2 | 48,941 | Holds |
| 1, 0, 1 | 95,231 | Holds |
| 0, 1, 1 | 714,402 | Holds |
| 1, 1, 0 and 0, 2, 0 | 999,137 and 2,148,354 | Held before replicas could resume |

A restart is explored with and without a reboot, and the bad disk may be that of a former machine. By mistake, the model at
first declared an older backup current. It then found a majority without a committed entry, which is the cost of trusting a disk blindly.

| Planted bug | Caught as |
|---|---|
| Keeps its own log | A leader, or a majority, lacks a committed entry |
| Keeps its own term | Two leaders in one term; a leader lacks a committed entry |
| Waits for one answer of two | The log is blocked by one bad disk |
| Votes in the term in which it starts | Two leaders in one term |

The first version of the checker removed a message on delivery. It needed 97,146 states for one election
and did not finish a proposal with an election in 40 s. Keeping every message, skipping a state whose
messages are a subset of a visited one's, and taking message-only steps first gave 13,205, and covers
duplication too. A cluster's first start, five gateways, waivers and generations are outside the
exhaustive search.

Random schedules cover the first two: `tests/faults.rs` passed 20,000 seeds, and the pools with scripted
sites 1,500 seeds, with gateways restarted, wiped and rolled back and sites wiped. Waivers and generations
have directed tests only. [Changes of the voters](bugs/log-9-voter-changes.md) have their own model checks.

On real processes, 60 sites kept P3 and P4 through two wipes, two rollbacks, a pause and a simultaneous
kill of the gateways, each 3.7 s after an interval's end, when the receipts arrive (one run).

One gap appeared in review. If every gateway got a new key with its empty disk, a restarted site could not
verify its stored header and so did not flood it. It now shows that header to its gateways regardless.

## Prices after a rebuild

The sites hold headers, but no price lists. The manual said to publish the list again, but the gateways refused it until they had
issued the outage's headers at the last known price. They now accept it during the restoration. Flooding every list to all sites
would need no operator, at up to 4,000 rows per site and list. That was not built, since a rebuild needs a person anyway.

The independent check then lost prices that the gateways had confirmed, and billed the outage at the previous ones.

| Option | Outcome |
|---|---|
| The CLI keeps its lists, and `fleet rebuild-log` publishes them again | Not built. It does nothing for an HTTP client |
| Sites keep the operator's signed lists | Not built. Lists overlap and are clamped to the interval of their acceptance, so a site would need all of them, and one could replay a consumed list |
| **A gateway signs its whole schedule, and its neighbors keep the newest in memory** | Chosen. That is an ordinary price list, so the log has no new command. Only the sites on entry links hold it |

A rebuilt log takes such a list only while it restores. The test empties all gateways and replaces their keys one tick after a confirmation.
The prices are still lost if every neighbor of every gateway restarts before the gateways return, or if none of the datagrams arrives.

## An absent site holds the only acknowledgement

The independent check found saved records that name a neighbor whose copy names the pool, in 2 of 5 runs and in none on `a831519`. I
expected a regression in the restoration, and found none: no commit in between touches the matching. Its profile kills a quarter
of the sites at the instant at which it empties the gateways, and keeps them down during the rebuild. `c02d18f` spread the end of a
clearing, which probably moved the acknowledgements to those seeds' instant. A directed test in `tests/site` now reproduces it.

Site `t` has a pending receipt with a record that `s` has signed. All gateways are empty, and `s` is absent.

1. `s` has saved the record, with `t` as its counterparty. The acknowledgement of `t` was lost with the gateways.
2. `s` died between signing and storing, and has no copy.

Every running node is in the same state in both. This is atomic commitment without its coordinator, which blocks.

| Answer for `t` | Cost |
|---|---|
| Name `s` | Breaks S1 in the second execution: the counterparty has stored nothing |
| Wait for `s` | Breaks S6. If `s` never returns, `t` is missing from every close |
| Save the other records, and leave this one pending | Breaks S3: the saved sum is off by a mask |
| **Name the pool** | In the first execution the two names differ. Both sites have stored the same signed commitment, and no amount or saved record changes |

Two refinements were not built. Sending every acknowledgement to the neighbors costs six messages per site and interval, and only makes the case
rarer. A later pair of records that moves the amount from the pool to `s` changes no bill, and would bring corrections back.

The log now waits for that site instead: see [the later decision](bugs/log-7-absent-site-in-rebuild.md).

## Detailed rules

| Start | Before it votes or signs, the gateway |
|---|---|
| After a crash, a stop, a rekey or an upgrade, with the disk that the hash describes | Hears from a majority, itself included |
| After a reboot, in a new container, or with an empty or old disk | Copies the newest log of **all** gateways. Or it copies the leader's, if a majority of all keeps committing without it |
| The same, while no gateway has a disk that it can trust | Also hears from its *entry sites*, the sites that it links to, that they know no newer header, acknowledgement or manifest. After the first answer it waits 3 s for the others |

A gateway answers a request for prices, headers or receipts only after a majority has confirmed that it has applied
everything committed before the request. Otherwise it returns 503, and the client asks another.

An added gateway gets its vote once it has the snapshot, the newest segment and the log after them. Sites need signatures from a majority of the manifest's gateways,
so start it soon. `fleet retire` waits up to 20 s until the running voters can continue without the retired one, and
refuses otherwise, also if none of them answers. They can if they are a majority, or the half that remains. Retiring a gateway of a lost majority takes `--force`.

| Event | What to do |
|---|---|
| One gateway's disk is empty or restored from a backup | Start it. It votes once it has every site's newest receipt, and fetches the older ones afterward. `description` counts the files that it lacks: let that end before you replace another disk |
| `pool.sqlite` is corrupt | Nothing. The gateway copies its intact entries to a new file, and fetches the rest. The old file remains as `pool.corrupt-TIME.sqlite`. Without a usable log or state, all but the segments moves to `settlement.corrupt-TIME/`, and the disk counts as empty |
| An entry, a bundle or a segment is damaged or missing | Nothing. The gateway fetches the unreadable parts, and passes the sites' requests for them to the others. If `description` keeps naming an entry or a file, no other gateway has it: restore the file from a backup, or empty the disks and rebuild the log. Until then a gateway that lacks an entry saves nothing, and one that lacks a recent receipt takes no snapshot |
| One gateway is down, and another stays `recovering` after a reboot or with an old disk | Start the missing one, or run `nexbridge fleet waive g2`. Once it is back, run `fleet waive g2 --undo` |
| A gateway is lost for good | `fleet retire g2`, and `fleet add` for its successor. If all are lost, restart them with their old keys if you have those, which keeps their entry sites |
| A majority has lost its disks | Start all gateways, wait until as many sites as possible are reachable, and run `nexbridge fleet rebuild-log` |

| An absent site | May be the only holder of | What waits for it |
|---|---|---|
| An entry site, unless it is excluded and most of its neighbors have reported | The newest header, or confirmed prices | All settlement |
| Any other | An acknowledgement that names a neighbor as its counterparty | That neighbor's pending receipt |

The log *excludes* an entry site that has been absent for 5 s, unless that would exclude over a quarter of them, or over
half of one gateway's. When it returns, it settles through its neighbors for a few seconds, until another entry site or half of its own neighbors have stored that it is back.

Entry sites store in their `log-replicas/` directory what an absent member cannot return: the excluded sites, the next 4,000 price
changes, and each member's last receipt of each period. Two entry sites per gateway hold such a receipt, and all hold a retired member's.
One that holds 30,000, which are seven periods of 100,000 sites, deletes the oldest period's for newer ones, and those of retired members last. An ended period therefore closes as before, even if a member that has finished it is absent, removed or emptied. If it has not
finished it, `--final` needs `--accept`, because the log cannot prove that no later receipt exists. For the running period, such a member needs a [file](../docs/treasurer.md#statements-as-files). A gateway that is connected to any site confirms prices only after one has stored them.
If an entry site returns prices that the gateways' backups lack, the log merges them below all later publications.
