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

## Detailed rules

- A gateway signs each of its announcements: epoch, time, latency and lease. Only a signed lease whose result counts a majority of the setpoint's gateways delivers the command. Under any other, the component balances at zero net power.
- A site's announcement is heard only while no gateway's is. It carries no time, and its unit and totals must fit the manifest. A dishonest site that leads an island can still misstate that island's totals.
- A setpoint that names different gateways also needs a majority of the earlier set until the earlier setpoints have expired.
- The setpoint with the highest *rank* wins: the [mesh time](../docs/protocol.md#time) in microseconds at which it was given. A renewal keeps that rank. A setpoint expires at its signed issue time plus its lifetime, after which the fleet balances at zero net power.
- The gateways store the highest rank that they have held with a majority in `commands.json`, and the initiator signs it as the *floor*. No node delivers a setpoint below it, so none returns when a gateway restarts, or when nodes drop a newer one because its key is removed.
- That file also has the newest manual setpoint or hand-back. While the initiator announces manual control, nodes refuse and drop every remote setpoint above the floor.
- A site adds an offset to the [baseline](../docs/schedule.md#how-it-works). While the initiator announces a plain setpoint in force, nodes refuse and drop every offset above the floor.
- A fleet is idle before its first setpoint or baseline, and after a stop or the removal of the key of its last one. An idle site offers no power while the initiator has a setpoint that is newer than its own release and, if it is stopped, has arrived since.
- A starting site offers no power until it has the manifest revision of the first gateway announcement that it hears. A gateway announces only published revisions.
- A process that was paused for over a second discards the announcements and setpoints that were queued meanwhile. It finishes its open epochs, and follows the renewals of a result that counts it.

The newest command of any client wins, and ends every other hold, except that an offset ends no plain one. Commands are ordered by the [mesh time](../docs/protocol.md#time) at
which they were given, whatever any wall clock says; of two that are given within 0.2 s, either may
win. A line that waited in the pipe of a paused client counts from the start of the pause. A refused command
leaves the previous one in force. After a blackout of all machines, the newest hold goes on, and a line that no gateway had taken is refused.

Only the part of the mesh with a majority of the gateways delivers power. If two of three are lost, stop
every client that can still reach them, and name the rest: `nexbridge setpoint 180MW --gateways g2`. This
first waits 30 s, until setpoints that only the lost gateways have received have expired. A setpoint
that names all gateways during that wait delays the delivery until it has expired too. A stop or a newer command during the wait ends it. The hold of a single power starts after the wait, and that of a line of standard input when it is written.
A [baseline](../docs/schedule.md) does not expire: if the lost gateways still run, the sites that they reach go on with it, and that power adds to yours.

After a hand-back, the setpoint in force stays until the station's next one, and its renewals take nothing back. In a fleet that is not stopped, a release ends no hold.
