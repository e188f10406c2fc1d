# An unreadable archive makes a gateway discard its intact log

**Found by** a model tester of the log's fixes.

**Symptom.** With different truncated archives at two gateways, or an unmounted archive disk at the only one, a close led to `data_lost`. No release has this bug.

**Cause.** The attempted fix of LOG-12 set the whole directory aside for one unreadable file.

**Fix.** That attempt is undone, because this bug was worse than the one that it fixed. [The later fix](log-12-damaged-archive.md) discards nothing.

**Test.** `repair_of_a_damaged_archive_changes_no_existing_file` in `crates/gateway/src/server/settlement/disk/tests.rs`.
