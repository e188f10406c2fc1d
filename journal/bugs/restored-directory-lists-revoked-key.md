# A restored fleet directory listed a revoked key

- **Found by** a model tester of the operator's tools.
- **Symptom.** After the manual's restore step, `fleet operator list` printed the revoked key only, and `ledger verify` called intact receipts altered.
- **Cause.** Only the commands that sign applied `updates/` to `fleet.manifest`.
- **Fix.** Every command that reads the directory's manifest applies them in memory: `operator list`, `check`, `up`, and `ledger verify`, `keys` and `close`.
- **Test.** `manifest_that_contradicts_the_updates_signs_nothing`
- **Cost.** These commands verify one signature per revision, and refuse a directory whose updates contradict its manifest.
