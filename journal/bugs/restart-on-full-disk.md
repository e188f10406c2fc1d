# Open: a gateway that starts on a full disk with 1 KiB blocks ends with SIGBUS

**Found by** a model tester of [the fix for a running gateway](log-17-full-disk-sigbus.md), in 11 of 11 starts. Release 0.2.0 ends even without the restart.

**Cause**, inferred. Opening the history maps a new, sparse `-shm` file. With 12 KiB free, the gateway starts.

**Why it is open.** No fix was built. SQLite's `unix-excl` keeps that index on the heap, but locks other programs out of the history.

**Test.** `restart_on_full_disk_kills_gateway.py`, an expected failure.
