# One reliable stream per link and channel

## Problem

Manifest updates, censuses and settlement each had their own chunks, acknowledgements and retry timers. Those were fixed
at 200 to 400 ms whatever the link, and moved one datagram per round trip.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| A library | 200 lines on the link's existing timer and keys | QUIC, which brings its own handshake, timers and memory per link. Not tried |
| When messages may be lost | Only at a new session, which both ends see | At every link failure. Only one end may notice one, and bursts of loss cause several a minute |
| A full backlog | A new incarnation of the link, which looks like a restart | Dropping single messages, which would give every service a second kind of loss to handle |
| Order | Per channel | Per link: a log transfer would delay a census |

The census now costs an acknowledgement per message, about 0.6 datagrams a second per site by arithmetic. It lost its
page offsets, retries and repeated notices, and the manifest's replicator its chunks and its backoff. The replicator keeps
one timeout, to change its source.

## What does not use a stream

Setpoints and gather messages share the link's retransmission timer, but are encoded afresh for each transmission. A setpoint
states its remaining lifetime, so bytes that waited in a stream for a partition to heal would revive an expired command. A newer
setpoint or sum also replaces an older one, and copies that cross acknowledge each other, which halves the datagrams.
