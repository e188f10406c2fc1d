# BILL-18: `prices show` omits changes

**Found by** a model tester of billing.

**Symptom.** It listed 100,000 of 105,120 changes, and exited with 0.

**Cause.** The handler had a silent limit below that of an import.

**Fix.** It lists all changes. Pages were rejected, because existing HTTP clients would still get a truncated list.

**Test.** `year_of_prices_is_listed_completely` in `cli/tests/fleet/prices.rs`.
