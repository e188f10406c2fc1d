# One command path with three outcomes

## Problem

Release 0.1.0 had two copies of the logic that holds a command, in the CLI and in the IEC 104 station, and
both delivered wrong commands on real processes:

| Steps | Result | Cause |
|---|---|---|
| A command while the gateways were paused | Refused, then delivered for 9 s | A gateway accepted a request as old as its lifetime, and the client gave up after 2 s |
| A hold of 20 s across a suspend of 30 s | Delivered again | `CLOCK_MONOTONIC` omits a suspend |
| `--once` against two clients at 20 a second | 9 of 40 failed | Each command added 10^6 to the sequence, so streams ran ahead of the clock and a new client raced them with two corrections. The three also exceeded the rate limit of 20 a second |
| Output to a full disk | The hold ended | Printing and renewing shared a fate |

Reading the code showed one more: a late `stale_sequence` from a slow gateway made the client sign an
already superseded command again, with a sequence above its successor's.

## Decisions

**What "refused" means.** The options were compared by reasoning.

| Option | Verdict |
|---|---|
| Withdraw an unanswered command with a newer one of 0 W | The withdrawal can be lost too, and it would cancel another client's command if the first never arrived |
| Two-phase commit with the gateways | A second round trip in every response time, and the commit has the same problem |
| **A gateway accepts nothing older than 2 s, and the client waits 2.5 s** | No added latency. An unanswered command is reported as unknown, but cannot start afterwards |

**Order.** A sequence is the wall clock in microseconds, with a stride of 1,000. Each correction multiplies
the stride by 8, which outruns streams when a stored sequence is ahead of the clock. A command is signed
again only while it is its client's newest and no gateway has delivered it. 40 of 40 single commands now
pass against two streams.

**No queue.** Every command is its own task. Holding back a command that exceeds the rate limit until the
next slot was rejected: a newer one can displace it, so a single command would starve behind a stream. The
limit is 100 a second instead, and a stop has none.

**The rating check** refuses 10 times the fleet's rating. A usual command is 4% of the rating, so the wrong
prefix gives 38 times. Three tests used 100 MW on fleets of 5 to 9 MW to mean "everything", so a limit near
1 would refuse a real habit.

**Stalled requests.** A body timeout alone leaves 512 stalled headers, or a client that reconnects, in
possession of every connection. The listener closes the least recently used connection instead of the new
one. That needed an accept loop of our own in place of `axum-server`.

## Cost

Nothing was added between the signature and the flood. `setpoint --once` was timed 3 × 100 times against
release 0.1.0, alternately, on two fleets of 20 sites and a machine with a load of 50 on 32 cores. The times
include the start of the process. No quiet machine was used, so only a difference of a millisecond or more
would show.

| Median / p90 (ms) | Run 1 | Run 2 | Run 3 | Mean inside the gateway |
|---|---|---|---|---|
| 0.1.0 | 14.8 / 20.3 | 20.2 / 25.8 | 19.9 / 25.1 | 1.7 |
| Now | 14.0 / 21.2 | 19.3 / 25.5 | 18.6 / 24.2 | 2.0, which now includes reading the body |
