# Replayed handshakes kept a restarted site's links down

## Found by

A model tester of integrity and privacy, on real processes.

## Symptom

With 200 old handshake datagrams a second per direction, at most 2 of 5 links were up 38 s after a restart.

## Cause

A replay has a valid MAC. It started the rate limit of 50 ms, which then dropped the real handshake, and a replayed
initiation replaced the pending session.

## Fix

A response echoes its initiation, so an old one is dropped before the rate limit. While a session is pending, another
initiation gets a stateless challenge, and replaces the session only if it echoes the current nonce. Replies to possible
replays have their own queue.

| Rejected option | Gap |
|---|---|
| Timestamps, as in WireGuard | A restarted node remembers none, and sites need no right clock |
| A cache of pending sessions | An observer can record more initiations than it holds |

## Tests

`replayed_handshakes_do_not_delay_the_links_of_a_restarted_site`.

## Cost

8 bytes per handshake datagram, and one more round trip after a replay or an unfinished handshake.
