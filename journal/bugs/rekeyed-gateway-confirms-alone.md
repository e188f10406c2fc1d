# A gateway with an unpublished key confirms a revocation

**Found by** a model tester of the billing fixes.

**Symptom.** A gateway that was down during its rekey confirmed revisions that no other node ever got.

**Cause.** It was a member by its own manifest, but no neighbor knew its key.

**Fix.** A process confirms a revision only once it has had a link. It waits up to 5 s for the first, so a gateway that runs alone now answers with an error.

**Test.** `gateway_whose_key_the_mesh_lacks_confirms_a_revision_only_once_it_has_forwarded_it` in `cli/tests/fleet/authority.rs`. Since such a gateway [forwards revisions without a link](emptied-site-isolated-after-key-rotation.md), the test pauses its neighbors to get the refusal, and then checks that they get the revision.
