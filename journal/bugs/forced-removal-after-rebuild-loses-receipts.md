# A rebuild lost the receipts of a site that was absent and then removed

**Found by** a model tester of storage.

**Symptom.** `fleet retire --force` of a site that a rebuild awaited turned its `final` row of a closed period into `missing`. A retired
member's receipts were also lost if all gateways were replaced.

**Cause.** Entry sites stored only the receipts of sites that were already retiring, and returned them only to a neighboring gateway.
New gateways have other entry sites.

**Fix.** Two entry sites per gateway store every member's last receipt of each period, also if the member has not finished it. A rebuilt log fetches those of the sites that
have not reported, are retired, or have lost them too and would file those periods again. A site without a link to a gateway sends its replicas through the mesh. Copies at all entry sites
would fill their 40,000 files in ten months at 4,000 sites.

**Test.** `ended_period_keeps_the_receipt_of_a_site_that_is_absent_and_then_removed`, `ended_period_keeps_the_receipt_of_a_site_that_has_not_finished_it`,
`site_that_loses_its_disk_with_the_gateways_continues_after_its_last_ended_period` and
`former_entry_sites_return_the_receipts_of_a_retired_site`.

**Cost.** At 4,000 sites, 167 files per entry site and period. An entry site stops taking members' receipts at 30,000, which is after
15 years at that size and 7 months at 100,000 sites. Receipts of the running period remain only in the member's ledger.

**A site that fails after its report.** A model tester read in the code that such a site's replicas were not fetched until it was retired, so an ended period lacked its receipt.
The log now also fetches those that a site has yet to return. `ended_period_keeps_the_receipt_of_a_site_that_fails_while_it_returns_newer_ones` shows it.

**What remains.** A member that had not finished an ended period needs `--accept` after a rebuild. In one history it never returned. In the other it returned, filed a receipt,
and failed again, and the gateways lost their disks before a holder had stored that receipt. The rebuilt log gets the same replicas in both, and `--final` is right only in the first, so the close refuses.
A marker of absence in the replica does not help, because the same loss leaves it outdated. An acknowledgement that waits for a holder would, but one absent holder could then stall saving.
`rebuild_loses_receipt_of_ended_period.py` shows it.

A member that never returns after the loss has its receipts of the running period only in its own ledger, and its file closes that period. Replicating every receipt exceeds the
holders' budget of 8 receipts per second in large fleets. `running_period_keeps_the_receipt_of_a_site_that_is_removed_after_the_loss` is expected to fail.
