# Signing and recovery

## Problem

A site must never sign two records for one link and interval, even after it has lost its disk, and a
saved record must survive the loss of both disks.

## The exchange

| Option | Outcome |
|---|---|
| Sign at once, then store | A site that signs and is then wiped signs zero for the same interval while its first signature is in flight. Not built |
| Symmetric: both store an intent, then the amount, then both signatures, then "saved" | Four commits per end, or conflicting amounts if the intent is volatile. Not built |
| **The lower id offers and the other decides; both store the amount before either signs** | Two and three commits. Chosen |

A site that has lost its state learns the amount from its peer, but must not sign what it cannot
verify. Each end therefore hands the other a MAC of what it checked, and gets it back.

The stateright model runs the production `Chain` with real signatures over two intervals: 11,557 states
with two crashes and 45,003 with three, each from an intact, empty or older disk. It finds a violation
when announcements may precede the commit. It also showed where the guarantee ends: if the second
disk is lost before the first end has stored the pending amount again, an unsaved signature can be
contradicted.

The model missed one deadlock, which the independent check found in 2 of 440 seeds. An old disk ended with
a record that had both signatures but no confirmation, and the peer had since saved the next record too.
The peer sent only what followed that head, which did not extend the *saved* chain, so the link never
settled again. The model's ends announced all of their records, unlike the product's. Its liveness check now
sends only those after the peer's head, and fails without the fix: a successor confirms its predecessor.

## One mechanism for recovery and backups

The first design put a sealed statement inside each signed record. Instead, a link carries one
versioned state per end, and several streams ordered by interval: its records, sealed backups, and
restores. Whoever is ahead sends the next entries. Normal operation and recovery are then the same
code, and the signed format is 101 public bytes.

Two ends that have both restarted may both be missing the same records, so equal heads prove nothing
until a holder of the third copy has answered. A plain timeout was rejected: wiping two neighbors
inside a partition would fork their chain. `settlement-third-copies.md` replaces the fixed holder.

Key changes exposed two faults in the fleet tests:

- An unconfirmed record signed with the old key could never be accepted. It is now signed again.
- After a new key and then a wipe, records that the site could no longer verify filled every message
  and starved the backups that would have restored them. Restores now go first.

## Storage

Keys start with the interval, so a commit appends to a page or two per table instead of one per
series. A summary row holds everything needed at the start: opening a year's ledger took 1 ms.
Statements work backward from the summary, so a recent month does not depend on the ledger's age
(0.1 s, against 0.4 s for a month eleven months back).

A killed process can leave a commit that is visible but not synchronized, so a restarted site commits
once before it announces anything. `crates/ledger/tests/power_loss.rs` replaces `fsync` to keep only
synchronized data; it fails with `synchronous = NORMAL`.

## Restarted ends without a holder

In 10,000 simulated seeds, six missed the 30 s limit because both ends of a link had restarted while
the holders of their third copies were down. Any other neighbor's backup of the statements could vouch
for a disk, but that is no proof, since this neighbor may have missed the last interval. Time is one: a
chain that is saved through the last interval that had ended at the start cannot lack a record. That
fixed three of the six. In the others the outage spans an interval's end or its signing, and waiting
is the only safe choice.
