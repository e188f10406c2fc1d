# Receipts travel to the nearest gateway, and each gateway signs each decision

## Problem

Every site sends a receipt of about 800 bytes per interval, and needs an answer that a gateway majority
has signed. Relays crash, and may lie. None of the alternatives below was built; they were rejected by estimate.

## Routing

| Option | Problem |
|---|---|
| The dispatch epoch's tree | It has one root, so all receipts would cross a few links |
| The tree of the header's flood | Cannot be forged, but is repaired only once per interval |
| A distance per gateway | The loss of a gateway makes every site count to infinity, just when dispatch recovers |
| **One distance to the nearest gateway** | A loss changes routes only nearby. An island still counts to its limit, so the delay before an increase doubles up to 8 s |

Relays remember a random request id instead of carrying a path, whose length would grow with the
diameter. Seeing an id twice also ends a loop. Retrying through each neighbor is not enough against a
site that claims a short distance, because the neighbors all forward to it too. Every second attempt
therefore starts with one to four random hops.

An acknowledgement can take 15 s, and resending the receipt every 2 s would multiply the load by seven.
A retry is a poll of 40 bytes instead, and the receipt follows only if the gateway lacks it. The reply
to a winning receipt omits it, so the way down carries a quarter of the way up.

## Signatures

[Batches](batch-certificates.md) have since replaced this.

A Merkle root per log entry would save signatures, but adds about 200 bytes of proof to each
acknowledgement, and a second format for auditors. Signing was a small part of the profile, so each
gateway signs each decision and sends the signature to the others. A signature is stored with a
fingerprint of the key and the bytes. After a change of keys or a rebuilt log it no longer matches, and
is requested again, which is also how lost ones are replaced.

## Cost

`load_test.rs`: three pools on SQLite, in one thread, on a machine with a load of 40 to 50 on 32 cores.

| Sites | Work per gateway and interval | Longest step | Growth of the database |
|---|---|---|---|
| 4,000 | 0.9 to 1.3 s | 0.39 s | 5.6 MB |
| 100,000 | 23 to 33 s | 1.0 s | 139 MB |

Curve arithmetic is more than half of the profile, and SQLite under a tenth. The largest part is
decompressing seven commitments per receipt for the period's sum. That work is why the pool has its own
thread, takes the sites' messages in batches of 256 behind the gateways', and extends the deadline above
75,000 sites. The first version instead doubled the deadline while the leader's queue was not empty,
which missed the receipts that were still waiting for verification at the other gateways.

## Throughput

| Change | Gain |
|---|---|
| Only the verifying gateway sums a receipt's commitments, and the log carries the sum. Verification and signing use half of the cores | The gain on idle cores is unmeasured. At a load of 60 on 32 cores, three alternating runs of 4,000 receipts took 1.2 to 1.9 s per gateway instead of 1.3 to 2.7 s |
| A stream's window shrinks by 8 segments per loss instead of by half, and an acknowledgement triggers the repetition | Together, the simulated median save of 4,000 sites fell from 8.4 s to 7.4 s, and the maximum from 8.9 s to 8.3 s |
| A step signs at most 1,000 decisions, and steps are at least 10 ms apart | Not measured. A deadline could otherwise stall the leader beyond an election timeout |

At first every acknowledgement repeated the overdue segments, which broke a test of dispatch under jitter. Now it must show
three segments after a gap. With 20% loss and round trips of 300 ms, the median save of 200 sites only fell from 28.5 s to 28.1 s.

In that case, `masks-geo200`, a whole interval's saves were sometimes 12 s late. I suspected elections, but the run had one term, and
headers and deadlines were proposed on time. At 20% loss a window stays at its minimum of 4 segments, and it counted from the oldest
gap, so each loss stopped the stream until its repetition. The window now counts only unacknowledged segments, which bounds a link's queue as before.

| Save time in the simulator, median / maximum | Seed 0 | Seed 1 |
|---|---|---|
| Window from the oldest gap | 23.1 / 39.0 s | 29.0 / 40.0 s |
| **Unacknowledged segments** | 17.0 / 23.6 s | 18.8 / 25.1 s |
