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
