# An archive from before a rebuild passed for one of the new log

**Found by** a model tester of storage, in the code.

**Symptom.** A rebuilt log uses the same indexes again. A gateway that was given an old `period-N.sqlite` from a backup returned its entries, also to
the other gateways, and would have replayed them.

**Cause.** An entry's checksum covers its index, but nothing tied a file to a log.

**Fix.** Each file stores the term and the index of its newest entry. A log that lacks that position ignores the file, and repairs it like a missing one.

**Test.** `archive_of_the_log_before_a_rebuild_is_neither_read_nor_extended`.

**Cost.** One row per file. Files of release 0.2.0 have no position, so nothing can tell their log.
