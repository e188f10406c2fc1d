# Blocked history reads blocked revisions and outage lists

**Found by** a model tester (connectors), as a lead.

**Symptom.** After four history reads that did not return, `/v1/outages` and `/v1/manifest-updates` no longer answered.

**Cause.** All three shared four blocking threads.

**Fix.** Each has its own four. The thread owns the permit, because a canceled request does not end its read.

**Test.** `blocked_history_reads_delay_neither_outage_lists_nor_manifest_updates`, with a FIFO as the history.

**Cost.** Up to 13 threads instead of 4. A revision still needs a disk that stores it.
