# A repeated `fleet upgrade` ignores its price

**Found by** a model tester of the operator's tools.

**Symptom.** A second run with `--throughput-price-per-kwh 0` reported success, and intervals were saved at 0.03.

**Cause.** Only the first run signs a revision.

**Fix.** A price that differs from the signed one is refused, and the message names `prices set`.

**Test.** `repeated_upgrade_refuses_another_price` in `cli/tests/fleet/authority.rs`.
