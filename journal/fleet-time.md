# Fleet time after a restart of every node

[The mesh time](mesh-time.md) has replaced most of this design.

## Problem

Fleet time lived only in memory, and a cold start took it from one gateway's wall clock. Nine of 10,000
campaign seeds booked energy to the wrong intervals or stalled settlement.

| Seeds | What happened |
|---|---|
| 395, 773, 1380, 1562, 3478, 9106 | Every node restarted, or every running one, while one or all gateways were off by 3 s to a day. The sites' clocks were right |
| 7263 | The same, but one site that had the time was paused |
| 8489 | The same, with 9 of 12 sites and all gateways a day ahead since 17 s before the restart |
| 1265 | No wrong clock. A restarted gateway was paused, read a queued announcement about 2 s late, and at once became the initiator |

## Options

| Option | Verdict |
|---|---|
| Median of the gateways' clocks | Not built: in 773 and 3478 all of them are wrong |
| Save fleet time against `CLOCK_BOOTTIME` and the boot id | Built. No wall clock matters unless the machine reboots |
| Vote of all wall clocks | Built, for a blackout |
| Save fleet time against the wall clock | Built. It covers 8489, and lets clocks that are minutes apart agree. It misleads a clock that was behind and is corrected during the outage; the vote has to outweigh that one |
| The ledger as a lower bound | Not built. The saved clock gives a bound, and gateways have no ledger |
| Count the votes in a lane | Not built: it costs bytes in every epoch, and needs a proposal first |
| Flood every ballot | Not built: 4,000 ballots per link. The 15 ballots with the lowest random keys are a uniform sample, merge idempotently, and fit into the gather |
| Rank a time by the most sites that ever shared it | Not built. One suspended machine that returns with an old time would then outrank a fleet that has restarted since. Only a current majority has the top rank |

## Measured

| Build | Seeds | Failures from fleet time |
|---|---|---|
| Before | 0 to 9,999 | 9 |
| Saved clock, vote and ranks (`e763127`) | 0 to 9,999, at `3589de0` and at `7992699` | None, and 1265 |
| The same, with every kill turned into a reboot, so that only the vote helps | 0 to 3,999 | 1 (745) |
| With the confirmation of a new initiator's time | 10,000 to 15,999, and the nine seeds | None |

In 745, 12 of 21 sites and two gateways jump by 300 s while all sites are down, and the fleet is
partitioned. No rule can tell that from a longer outage. The ordinary campaign has failed on it in one build.

With 300 real sites, the median memory per site was 1.197 MiB before and 1.243 MiB after, together with
the other changes of that hour. An announcement has the same length as before while the time is known.

## Wrong guesses

| Guess | Refutation | Change |
|---|---|---|
| Seed 1265 comes from an inflated round-trip estimate | The gateway's timer was only 0.6 s overdue, so it did not notice the pause and trusted its queue | A time from an announcement is unconfirmed, and every node with a better one returns that with the gather |
| A returned time is exact | After a pause the estimates are inflated, and a test's fleet moved by 128 ms | The initiator takes the middle of both delay estimates, and the rank only if they are within 100 ms |
| A second announcement confirms the first | 1265 came back in a later build, with two agreeing announcements in one queue | A node that takes over within 5 s of adopting a time has it confirmed again |
| Clocks that disagree are far apart, so 4 minutes of waiting are cheap | In campaign seeds 44342 and 85493, about half of the clocks are 3 s off when every node reboots, and no interval closed for the rest of the run | The tolerance of 2 s grows by half of the time waited. The first scenario then passes with 12 of 12 seeds, against 10. In the second the median is the wrong half in 3 of 12, so energy is booked 3 s off |

A gateway used to slew fleet time toward its wall clock however wrong that was, by 17 s a day. It now
ignores a clock that is more than 5 minutes off.

## Clocks that jump during a blackout

Two of 150,000 seeds at `3a2fefd` still take a time that is 3 s wrong. In both, a clock step falls into the moment
in which every machine reboots, so no boot clock spans it.

| Seed | What happens | The run that looks the same |
|---|---|---|
| 91579 | 16 of 21 clocks jump 3 s ahead | The outage is 3 s longer, and the other 5 clocks jump back |
| 85493 | The clocks of all 5 sites step back by 3 s, while the 3 gateways restart from old disks | The outage is 3 s shorter, and the gateways' clocks jump ahead |

The other run has fewer faulty clocks, so a rule that is right in these seeds is wrong in more likely cases. In
85493 the outage lasts only 1.6 s, so an exact time of the stop would refute it. But that time is synchronized only every 5 s,
and a real reboot takes longer than such a step. Nothing was changed.

| Option | Why not |
|---|---|
| The site's checkpoint as a lower bound on its ballot | It reveals only a backward step that exceeds the outage plus the checkpoint's age |
| Count only clocks whose saved offset is zero, if there are three | It should be right in 85493, where the step corrects four clocks. But three clocks could then outvote thousands |
| Let each node vote with and without its saved offset | If every wall clock is equally far from fleet time, one wiped node breaks the tie for a step |

## Only gateways state the time

One site could announce a time an hour ahead, and the fleet kept it. Ranks and ballots were claims of peers, so no check
could save them. A gateway now signs the time, and the fleet-wide vote, the five ranks and the return of a time with the
gather are deleted. What remains is where a rebooted gateway gets its first time.

| Option | Outcome |
|---|---|
| Its own wall clock | Not built. Most of the failures in the first table had every gateway wrong |
| The median of its own and its neighbors' clocks | Failed the real-process test in which 2 of 12 sites and all gateways are a day ahead |
| **Each neighbor passes on the median of its own neighbors, for 3 s unless all agree** | In use. Feedback first made the time 230 ms late, because a hint lacked its transit time |

Replay protection needs signed times to grow, so the later of two times wins a merge. That is weaker than the old ranks in
one case: a gateway that reboots in a small part whose clocks are all ahead then sets the whole fleet ahead.
