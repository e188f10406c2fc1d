# A damaged sector within a page of the history raised no warning

**Found by** a model tester, on real processes. An export succeeded without 18 to 237 of 9,003 rows.

**Cause.** SQLite checks a page's structure, but not its cells.

**Fix.** [A digest per hour, and a refill from the other gateways](../history-refill.md).

**Test.** `other_gateways_refill_what_a_damaged_sector_has_cost`.
