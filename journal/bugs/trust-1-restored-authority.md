# TRUST-1: a restored fleet directory revives a revoked key

**Found by** a model tester of the fleet tools.

**Symptom.** After a restore, one refused change and a copy of a gateway's updates, the next change authorized a revoked operator key again.

**Cause.** The refused change had signed a second revision with the number of the revocation. The authority compared `fleet.manifest` with the updates by number only, and each update carries all parameters.

**Fix.** Before it signs or publishes, the command asks the gateways, and refuses if one has a later revision. The authority also refuses a manifest that does not result from its updates, which covers changes that were signed without a gateway. A change waits up to 2 s for a gateway that does not answer.

**Test.** `directory_that_is_behind_the_gateways_signs_nothing` and `manifest_that_contradicts_the_updates_signs_nothing` in `cli/tests/fleet/authority.rs`.
