# One signature per batch of acknowledgements, and one rule for signatures

Supersedes the section "Signatures" of [the transport's entry](receipt-transport.md).

## Problem

Each gateway signed each acknowledgement, sent that signature to the others, and rewrote a row for each of the three. A profile at
40,000 sites gave that 25% of the pool's thread and 20% of the workers. The sites' signatures were verified one by one.

## Batches

| Option | Result |
|---|---|
| The gateway that answers a site forms a batch, and asks the others to sign it | Stores nothing, but costs a round trip, and a lone gateway could no longer return a receipt. Not built |
| A batch per 256 decisions, across log entries | A small fleet would wait for a batch to fill, or need a command that ends it. Not built |
| **The acknowledgements of one log entry, in chunks of 64** | Every gateway forms the same batches without a message |

A path of 6 levels adds 200 bytes to a certificate, and so about 10% to a site's ledger. 256 leaves would add 66 more, to save 0.3 us.
A batch is only a fast path: a gateway that lacks one, or its signatures, asks for signatures on the single acknowledgement as before. So
nothing that releases 0.2.0 and 0.3.0 stored needs a migration, and a snapshot needs no batches.

A certificate is embedded in ledger entries, replicas, exports and members' signed statements. Instead of versions of all these, an empty list of
signatures, which no valid certificate had, now marks the form with a path. I first missed that statements hold certificates in JSON too;
the fixture of release 0.2.0 found that.

## The rule

`verify_strict` is cofactorless. A member can craft a signature that fails it but passes a batch one time in eight, so a saved receipt could fail an
audit. `ed25519-dalek`'s batches have that flaw. `ed25519-zebra` implements ZIP 215, whose cofactored equation gives one verdict, and which accepts
all that `verify_strict` did. ZIP 215 also accepts keys of small order, for which anyone can sign, and the all-zero default key is one. Both paths reject those first.

The batch's coefficients are a hash of its content, because the crate has no ambient randomness. If a batch fails, its 64 signatures are verified singly.

## Gain

`nexbridge-load --sites 20000` on 3 cores of a busy host, alternating, two runs each. The ranges cover the three gateways.

| Per gateway and interval | Before | After |
|---|---|---|
| Workers' CPU (s) | 1.4 to 1.5 | 0.9 to 1.0 |
| Pool thread's CPU (s) | 1.3 to 1.8 | 1.4 to 2.0 |
| Written (MB) | 104 to 170 | 67 to 88 |
| Peak memory (MiB) | 120 to 124 | 103 to 107 |
| Slowest save (s) | 16.3, 16.5 | 16.4, 16.5 |

**The pool's thread gained nothing at this size**, although I expected 25%. It now hashes a path per reply, and still writes one row per receipt, which
names its batch. The gains of the root and of the batch verification were not timed apart.

## Room for adjustments

A statement is sealed and has a version of its own, and gateways check only its length. That limit rose from 3,400 to 8,192 bytes, so an adjustment
can be a private record in the statement whose amount the residual includes, with no change to gateways or to the public format.
