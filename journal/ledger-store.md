# The ledger's store and threads

## Threads

The state machine signs and verifies for about 2 ms per interval, and relays other sites' receipts. On the node's
thread that would delay a setpoint by as much. On the disk's thread, an fsync would stall the mixing, which has
100 ms steps. So there are three threads, and the node's only copies events into a channel.

The channel is a linked list with a counted bound, because a `sync_channel` allocates and touches all of its
slots. Events keep the node's time, since that dates a meter reading, and queued events are handled before a timeout.

## Finding gaps

After an empty disk the newest receipt arrives first, and the history follows backward. Finding the newest gap
by a query would scan the whole table at each start and commit, 105,000 rows after a year. A table of the entries
that lack a predecessor, kept in the same transaction, is empty in normal operation.

## Checksums

SQLite notices damage to its pages' structure, not to a value. The first release signed a ledger with a flipped
bit. Each value now ends with 8 bytes of BLAKE3, and `ledger sign` also compares its sum with the gateways'.

## Seeing a record change

The runner used to read each ledger once, at the end, and compare it with itself. Reading it before each wipe
would miss a change in place, and polling 4,000 ledgers costs the CPU that the run measures. With a hidden option,
a site appends every entry to a file outside its data directory at the moment that it reports it saved.

## Read-only directories

A reader of a write-ahead log must create an index file, unless a writer has. `immutable=1` avoids that but
ignores the log, which after a kill holds everything: site 4's ledger in the fixture has 4 kB and its log 762 kB.
The reader copies both files to a temporary directory instead, and only after SQLite has refused.

## Measured at 4,000 sites

`scenario run` with 15 s intervals for 34 s, on an idle machine of 32 cores, three alternating runs each, without LTO.
Commit `c17047d` also has other changes to dispatch, so this does not isolate settlement.

| | `f70151d` | `c17047d` |
|---|---|---|
| Memory per site (PSS), median | 1.28 MiB | 1.42 MiB |
| CPU per site, median | 0.23% | 0.28% |
| Save time, median | 5.8 to 6.4 s | 8.4 to 9.6 s |
| Save time, maximum | 7.9 to 8.7 s | 16.0 to 20.3 s |
| Largest record with the pool | | 16 to 61 kWh |
| Slowest of four responses | 0.39 to 0.44 s | 8.8 to 9.6 s |
| Start-up | 4.5 to 5.1 s | 13 to 15 s |

The third thread is cheap in memory. The save time, the pool's records and the response time miss their targets, and I
have not found the cause. The emulator's p99 timing error rose from 7 to 8 ms to 11 to 34 ms, which suggests that the
host saturates while all sites mix. In that case the runner's priorities work against the thread design: it gives a site's main
thread `SCHED_IDLE`, which ranks below the niced settlement thread.

## Detailed rules of a restore

A backup holds the ledger, the limits, the drain state, the latch, and the secrets that open your receipts and hide your level. A restore ends no drain, keeps the limits and the latch that have changed in the directory since its last restore, and limits beside the key take precedence over restored
ones. Copy the key's directory separately. The ledger reveals your charge over time, so keep backups private.
After a restore or an empty disk, the site fetches its receipts from the gateways, and its statement says `INCOMPLETE` until it has them. A ledger that is already there is renamed to
`replaced-N.sqlite`, unless it is another site's, in which case the restore is refused. Once you have moved another site's ledger away, the other files of its backup are renamed to `NAME.site-ID`.
A data directory that root creates by a restore belongs to the owner of its parent.
