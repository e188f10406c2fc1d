# An envelope that outlasts releases

**Problem.** Each of the three releases changed the wire version, so all sites had to stop at once. Version 3 could not evolve: an unknown
tag dropped the rest of a datagram, relays decoded and encoded announcements again, the lanes were fixed at compile time, and a node that could
not decode a manifest update relayed none. [Wire format](../docs/wire-format.md) describes version 4, and [levels](protocol-levels.md) its use.

## Options

| Question | Chosen | Rejected, by reasoning only |
|---|---|---|
| Keep version 3 beside it? | No | It has nowhere to negotiate. Its rounds, stops and clock would have lived on beside their replacements |
| How do values grow? | Postcard, with appended fields and a *base level* that says whose prefix they are | A tag on every field, as in protobuf: at least one byte per field and a second codec, for values that change once per release |
| How does a node sum unknown lanes? | A sum has room for 62 lanes, and a count | A vector per sum: the gather copies and compares sums on every message, and its model check hashes them |
| What does an outdated site add? | Its known lanes, without power | Only zeros. It would be missing from the membership digest, from which it infers that a result counts it, and it passes that proof on |
| A segment of an unknown channel | Acknowledge it without state | Skipping it: the sender repeats it until its backlog ends the session. A stream for each: a peer could fill 250 reassembly buffers |
| A setpoint | The known fields, and an extension that ends the signed bytes | The operator's whole bytes: 46 more in every copy, for the fleet id and the key. Postcard is canonical, so the known fields encode to the same bytes |

The mask depends on the number of lanes. Otherwise two ends that were told different numbers would cancel in the check lane and not in the last
lanes, which is a wrong total that passes as exact.

The sustainable power already took turns in five lanes, by the epoch's sequence modulo 4. That rule was a constant on which all sites had to agree.
The announcement now names the topic, and the totals carry it, so a zone's power needs a topic and no lane.

## Cost

`traffic_by_frame` on 500 simulated sites for 60 s (`scenario generate --sites 500 --seed 71 --duration 60`), without link-time optimization,
on four cores of a shared machine. The commits are 3c400eb1 and a4f3ce3e. Bytes a second per site, at IP level:

| | Version 3 | Version 4 |
|---|---|---|
| States with an announcement | 753 | 783 |
| Other states | 181 | 189 |
| Sums | 275 | 281 |
| Ratio consensus | 113 | 121 |
| Setpoints and their acknowledgements | 52 | 53 |
| Service messages and streams | 238 | 238 |
| Headers, tags and handshakes | 964 | 964 |
| **Total** | **2,576** | **2,629 (+2.1%)** |
| Datagrams a second | 16.34 | 16.34 |
| User CPU time of four alternating runs, in s | 26.2, 22.8, 24.7, 22.7 | 25.6, 23.7, 27.7, 23.2 |

The medians differ by 4%, and the runs of one commit by up to 19%, so the CPU cost is not resolved. Messages and segments did not grow, because the
frame's length replaced their own. A sum in memory grew from 152 to 264 bytes.

## Wrong guess

I expected the larger frames to be packed differently, which would redraw the simulator's losses and move its pinned seeds. Every pinned seed kept its
verdict, and the rates of datagrams above are equal for every kind of frame.

## Detailed rules of handshakes and sealed messages

Either end may initiate; if both do, the lower id's handshake completes. The responder switches keys at the first data datagram, and until then answers any other initiation with a *challenge*, which has an 8-byte nonce in place of the Noise message. Only an initiation that echoes the nonce replaces the pending one, so a replay costs a handshake one round trip and at most one retry. Keys are replaced after one to two hours. A new incarnation starts a new *session*, which resets the replay window and the streams. If an earlier incarnation of the peer returns, the node draws a new one itself, so that both ends reset. A node sends to the source of the newest authenticated datagram.

A node whose manifest lacks a neighbor or its current key gets no link with it, and so needs the manifest updates first. They travel in single `Noise_X_25519_ChaChaPoly_SHA256` messages, which are encrypted to the recipient's link key. Every 2 s, a node with updates offers its revision to each neighbor whose link is down: at the manifest's address, or else at the source of that neighbor's failed handshakes. The recipient requests one chunk at a time, and verifies the authority's signature of each update. A site that has had no result with the gateway majority for 5 s also polls each gateway, which answers with such an offer. A site answers only its neighbors' current keys, and a gateway those of all members. A node opens at most 100 messages a second. `crates/fleet/src/update/sealed_transfer.rs` defines the messages.
