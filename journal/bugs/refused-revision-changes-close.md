# A refused revision changes a final close

**Found by** a model tester of the operator's tools.

**Symptom.** In a restored fleet directory, a change that all gateways refused made the close pay 1,000.00 for 3,000.00.

**Cause.** The refused revision stayed in `fleet.manifest`, under the number of a revision with other weights.

**Fix.** A directory that is behind the gateways signs nothing (TRUST-1).

**Test.** `directory_that_is_behind_the_gateways_signs_nothing` in `cli/tests/fleet/authority.rs`.
