# Upgrading one node at a time

**Problem.** The manual's rolling restart from 0.2.0 to 0.3.0 reported 19 successes while delivery fell from 10 MW to 0.09 MW. It checked only that
a process stayed up, and the two releases shared no link. The [envelope](wire-envelope.md) gives them a link; this entry is about what they say on it.

## Options

| Question | Chosen | Rejected, by reasoning only |
|---|---|---|
| Who decides the level? | The signed manifest, once `fleet activate` raises it | Each link's two ends: sums and intervals need one rule in the whole fleet. The gateways by themselves: an owner could not go back, and a forced case needs a person |
| An outdated site in settlement | The node hides its links from the settlement service, at both ends | Every message readable by an older relay, which would freeze the transport, the part that changes most. A silent outdated site would keep the routes that it had announced |
| A header's level | The unused bits of its `is_period_end` byte | A new field: headers are nested in receipts' rows, log entries and statements, so each would need a second layout. At level 1 the bytes and signatures are those of 0.2.0 |
| A log entry's level | A prefix that no earlier command has | A `SetLevel` entry: a reader of one entry, such as a receipt's, would need the state before it |
| An entry of a later level | `Unsupported` | `InvalidData`, which an unknown command gave. The gateway answers that by replacing its store |
| The second binary of the test | The feature `test-level`, which changes one constant. The further level's code is compiled and linted in every build | A patch or `cfg` blocks, which nothing compiles until that test runs |
| Golden bytes | A deserializer makes up a sample of every variant, and lists the names of the fields | Handwritten values: they miss a new variant, and every new field edits them |

The level lives in the manifest, and nodes get that at different times. No switch depends on it directly: the initiator states the level of each
epoch, and the log's leader that of each header and entry.

## Results

Real processes on loopback: 6 sites, 3 gateways, ideal inverters, a reversal every 4 s, and intervals of 10 s. These are single runs on four shared cores.

| Case | Result |
|---|---|
| Forward, back, forward with one site behind, an activation during a gateway's restart, then that site's upgrade | 27 restarts in 4 minutes. The batteries' total was outside 1% of a command only after a setpoint, for at most 0.30 s. Every site saved every interval |
| The outdated site | Stayed counted, idled, applied the next revision, and rejected no announcement or datagram |
| Going back after the activation | `fleet restart` stopped at the first site, and named its level |
| `fleet restart` from 0.3.0 | Stopped at the first site, and named the wire version |
| 0.3.0 by the changelog's steps | Records, prices, the stop, limits and backups were intact |
| An aarch64 site under QEMU, among x86-64 nodes | Dispatched and settled. Rust 1.94 built it, with one line of the scenario generator changed, because no 1.95 library for that target was at hand |

## What remains

- `fleet check` wants four neighbors at every site, so one outdated neighbor of a site with exactly four makes `fleet activate` refuse, although an
  outdated site still relays epochs. On a generated mesh, that rule will usually object before the 1% does.
- The gateways know the release of an unreachable site only if they have reached it since their own start.
- The census's entries have no extension, so a new fact about a site needs a new message beside them.
- A node waits 3 s for a manifest update. No command signs one that is large enough for that to matter, but the envelope allows 1 MB.

## Detailed rules

`fleet activate` refuses, unless you pass `--force`, if a gateway lacks the level or does not answer, if over 1% of the capacity lacks it, or if the
other sites would fail [`fleet check`](../docs/fleet.md#checking-a-mesh). A site counts with the release that it ran when a gateway last reached it, and as behind
if no gateway has since its own start.

Run `nexbridge fleet restart` on one host at a time. It restarts 2% of the host's sites at once, each after a drain of up to a minute, then the
gateways one by one. It goes on once a process has stayed up for `--pause` seconds and has rejoined as far as it took part before: with a link, in a
result with the gateway majority, and in service or in the settlement log. A gateway's result must have been measured after its start. After `--timeout` seconds it stops with the cause. A gateway with
TLS or a token needs the connection options of `status`.
