# Large revisions, chunks and checkpoints

## Problem

A revision added one member, and every node replayed all revisions at each start. Growing from 4,000 to 100,000 sites would have taken days of signing, and by
extrapolation 14 s at every start. An update also had to arrive within 3 s, or the node asked the next neighbor and discarded the late answer.

## Many members

An update listed both ends of every added link, so 2,000 new sites in a large fleet would have needed about 1 MB, the limit. But a new member's installed
manifest has its neighbors. An update now lists an unchanged member only for an existing one that gets a link to it.

The editor prefers partners of low degree, so new sites would link mostly to each other, and a batch would hang on few links. Each now first gets two
existing neighbors. Merging sorted lists replaced the insertions, which were quadratic.

| 48 runs of `fleet add` with 2,000 requests each | First | Last |
|---|---|---|
| Sites afterward | 6,000 | 100,000 |
| CPU (s) | 0.4 | 2.1 |
| Update (kB) | 203 | 221 |

The resulting mesh has degrees of 4 to 8 and no cut point.

## Slow links

| Option | Problem |
|---|---|
| A timeout by the announced length | A neighbor could announce 1 MB, and delay the removal of a key by minutes. Not built |
| Ask further neighbors, and take the first answer | A slow link would carry up to eight copies. Not built |
| **Chunks of 4 KiB, and a further request every 3 s for an update of at most half the length** | |

Honest neighbors all have the same length, so they answer such a request only if the first has lied. An update of 1 MB crosses two hops of 64 kbit/s in 260 s
of virtual time, once per site. Chunks cannot be verified before the last, so a neighbor can still delay an update by 3 s per chunk of twice its true length.

## Checkpoints

A checkpoint signed by the authority would let a new site skip the old updates. But then it could not bring them to a neighbor that was offline,
and that path has no other source. With large revisions the whole log of 100,000 members has 10 MB. So every node keeps it, and writes its own checkpoint.

| A site of a fleet that has grown from 4,000 to 98,000 members | Until its socket is open (ms) | Anonymous memory after 2 s (kB) |
|---|---|---|
| Without any update | 14, 16 | 1,560 |
| Replay of 47 updates | 117 | 1,696 |
| From its checkpoint of 1.8 kB | 14, 26 | 1,564 |

The cost is that a start no longer finds a damaged old update. The node finds it when a neighbor asks for that one, and the next start then replays and fetches it.
The memo of verified signatures would have kept 16 large updates in memory, and now skips long messages.

## Open

- A new site still downloads the whole log before it can apply a later revision: 10 MB, or 4 minutes at 384 kbit/s.
- The transfer without a link, to a site whose neighbors have all changed, sends 1 kB per round trip.
- `fleet` commands still replay `updates/`. The memory of a site that serves a large update to all its neighbors was not measured.
