# Damage that nothing read accumulated at all gateways

**Found by** a model tester of storage. After 29 injections into three gateways, one entry was unreadable at two of them.

**Cause.** A gateway checked an entry or a row only when it read it, and an ended period is read perhaps once. So each copy could decay in turn.

**Fix.** A current gateway reads all entries and then all rows, again and again, and repairs them as after any other read. Each pass first evicts
SQLite's and the kernel's cached pages, which would hide the damage until a restart. It skips the rows while an entry is unreadable, because their repair
is a replay. It waits, and says so, while the archive's directory looks unmounted: fetching every period would fill the disk below it.

**Test.** `scrubber_finds_damage_in_an_archive_that_nothing_else_reads` and `scrubber_finds_a_damaged_row_behind_the_page_cache`.

**Cost.** Reads of at most 1 MiB/s on the pool's thread. A pass over a month of 4,000 sites takes 14 hours.
