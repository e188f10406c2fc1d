# Restored gateways that lacked only receipts reported `running`

**Found by** a model tester of the cluster.

**Symptom.** All gateways were restored from backups that had the newest header but not its receipts. No site saved again.

**Cause.** Only a header counted as evidence of a loss. A receipt that skipped a sequence was dropped forever.

**Fix.** An entry site also shows its newest acknowledgement before the log is confirmed. Any other site is asked for the predecessor of
such a receipt. An acknowledgement of this generation that the log lacks after a later read index gives `data_lost`. Taking the receipts
back without a rebuild was rejected, because the log could first decide a neighbor's counterparty differently.

**Test.** `backups_that_lack_only_receipts_are_detected_before_they_decide_anything` and
`backups_that_lack_one_late_receipt_are_detected_at_its_successor`.

**Cost.** One acknowledgement per link to a gateway that comes up.
