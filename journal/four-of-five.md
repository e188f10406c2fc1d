# Four answers of five gateways

## Problem

A gateway that distrusts its disk waited for all others. With five gateways and one of them down, each reboot took
a further one out for good, and the second stopped settlement. Five had more machines that could be down, and no more tolerance.

Four answers contain every committed entry, since that is on three disks. But the absent gateway can still *use* a promise that the
recovering one has lost:

| Lost promise | Execution |
|---|---|
| A confirmation | g1 confirms an entry to the leader g4, and recovers from g0, g2 and g3, which lack it. g2 then confirms it, so g4 commits. g0, g1 and g3 elect a leader without it |
| A vote | g1 votes for g4, and recovers in the older term. g0, g1 and g3 commit an entry. g2 then votes for g4, which leads without it |

## Options

| Option | Outcome |
|---|---|
| Votes and confirmations carry each gateway's incarnation, and a leader drops the promises of an older one (Michael et al., DISC 2017) | Designed, not built. Incarnations must become ordered, which needs a migration and a rule for a gateway that has lost its own. `noraft` cannot take back a confirmation, so the leader would step down |
| Terms that belong to one candidate, as Paxos's ballots | It prevents two leaders in a term, and neither execution above |
| A read index from the leader | It shows that a quorum was in the leader's term. The vote of g2 can still follow, because the log of g4 is as new |
| **Wait until the leader has committed an entry that it created after the restart** | Chosen. It adds one field to the probe and one to its answer, and no stored state |

Until then the execution is plain Raft with a crashed member. That entry is on a quorum without g1, and no candidate with a lost vote has it. The leader appends
its unchanged voters on request, so the wait is about 0.5 s.

The recovering gateway needs a majority's answers in any case. They store its new incarnation, so that its former machine finds no majority to
resume with. It forgets the incarnations of the absent ones, which its disk may have in an old version.

**Cost against the first option:** it needs a leader. With one of five down and two more rebooted at the same time, settlement still waits for the
fifth or for a waiver. With three or four gateways nothing changes.

## Evidence

An exhaustive search of five replicas is too large, so `model_check/five_gateways.rs` fixes the roles above and cuts the other links. It explores
5,599 and 8,833 states, and requires that some contain the recovery and some the use of the lost promise.

| Planted bug | Caught by |
|---|---|
| Takes the newest log of four answers | Both searches: a leader lacks a committed entry |
| Takes the leader's log without a new entry | The search with the lost vote |

A third of the random schedules of `tests/faults.rs` have five gateways. Changes of the voters during such a recovery are in neither.
