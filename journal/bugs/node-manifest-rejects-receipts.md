# `ledger verify` with a node manifest rejected genuine receipts

**Found by** a model tester of the operator's tools.

**Symptom.** After a gateway's rekey, neither the old nor the new node manifest verified a site's whole ledger.

**Cause.** A node manifest has the keys of one revision.

**Fix.** `verify` adds the keys of the updates in each data directory, after it has checked the authority's signatures. With the manifest that the site was installed with, that gives all keys.

**Test.** `installed_node_manifest_verifies_receipts_across_a_gateway_rekey` runs real processes, and failed without the fix.

**What remains.** An update lists new keys, so a later node manifest can lack those of the first revision. A receipt under an unknown former key and a forged one then look the same,
and `verify` warns that only the fleet's manifest decides. `node_manifest_verifies_receipts_from_before_a_gateway_rekey` is expected to fail.

`verify` also keeps a summary of every selected receipt in memory. Dropping the old ones needs all inputs in the order of time, and exports are in any order. `--day` bounds it for ledgers.
`memory_of_an_audit_is_independent_of_its_selection` is expected to fail.

The empty export of a member that first ran in a later month looks like one whose rows were removed, so it stays a problem. `verify` asked for a file name that it already had, and now asks for the whole export.
