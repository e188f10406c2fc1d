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

At every start, a replica probes all other gateways with a nonce, copies the newest log, takes the
highest term, and abstains in it. An entry that it once confirmed is in the log of the leader that sent
it, and a term in which it voted is on the candidate's disk. A majority of the answers is not enough,
because the one missing may be exactly that leader. Votes are never stored, since every start abstains.

| Alternative | Why not |
|---|---|
| Recover only from an empty disk | A backup passes as intact |
| Rejoin as a new member through a change of the configuration | Needs a leader, so it deadlocks when all restart at once |
| Snapshots | The receipts must be kept anyway, so a new gateway has to copy them all. Without compaction there is one transfer path instead of two. The cost is a replay of the whole history |

The price is availability: with one gateway down, the restart of a second stops settlement until the
first returns or is waived. Dispatch is unaffected.

A generation is the upper half of the term, so the newest-log rule covers it without a special case.
With all disks empty, the gateways cannot tell a loss from a first start. The sites can: each shows its
newest certified header when a link comes up, and a leader that lacks it proposes nothing. Rebuilding by
itself at that point was rejected, because its result depends on which sites are present, and a person
can wait for them.

## Evidence

`model_check.rs` explores the real code, three replicas, from a running cluster, with one old or empty disk.

| Proposals, elections, further restarts | States | Result |
|---|---|---|
| 1, 0, 0 | 2,324 | Holds; in every test run |
| 0, 1, 0 | 13,205 | Holds; in every test run |
| 1, 0, 1 | 43,084 | Holds |
| 0, 1, 1 | 302,812 | Holds |
| 1, 1, 0 | 999,137 | Holds, in 200 s |
| 0, 2, 0 | 2,148,354 | Holds, in 790 s |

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
sites 1,500 seeds, with gateways restarted, wiped and rolled back and sites wiped. Waivers, generations and
changes of the voters have directed tests only.

On real processes, 60 sites kept P3 and P4 through two wipes, two rollbacks, a pause and a simultaneous
kill of the gateways, each 3.7 s after an interval's end, when the receipts arrive (one run).

One gap appeared in review. If every gateway got a new key with its empty disk, a restarted site could not
verify its stored header and so did not flood it. It now shows that header to its gateways regardless.
