# TRUST-2: a retired gateway confirms a revocation

**Found by** a model tester of the fleet tools.

**Symptom.** `fleet operator remove` succeeded through a retired gateway that still ran, and the key stayed valid.

**Cause.** A gateway confirmed every update that it had stored, although without links it forwards none. A process with a replaced key did the same.

**Fix.** Such a process confirms the revision that removes it, which it still hands over, and no later one.

**Test.** `retired_or_rekeyed_gateway_confirms_no_later_revision` in `cli/tests/fleet/authority.rs`.
