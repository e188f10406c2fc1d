# A restart made a site forget that it had lost its disk

**Found by** a model tester that checked its record of requests, in the code.

**Symptom.** An emptied site that restarted before its next receipt did not state from which interval it had continued. The close needs that to notice a range that was filed again after a rebuild of the log.

**Cause.** The site recognized a receipt that the gateways had returned by its missing signatures of neighbors. A receipt without links has none to miss.

**Fix.** The ledger stores the fact, as an empty table, in the transaction that adopts the receipt. The next own receipt drops the table.

**Test.** `emptied_site_states_its_continuation_after_a_restart` failed without the fix. The ledger's comparison with the reference store covers the table. No run with real processes shows this case.

**Cost.** None known. No saved record changes.
