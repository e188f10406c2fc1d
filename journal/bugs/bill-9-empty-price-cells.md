# BILL-9: empty cells delete published prices

**Found by** a model tester of billing.

**Symptom.** A file with 24 throughput prices and one corrected energy price changed the energy price of the 23 other hours.

**Cause.** A list deleted all changes of a price between its first and last row, if any row named that price.

**Fix.** Each price replaces only the changes up to the list's next row. Operators' lists are the new log command `Publication`, because entries of 0.2.0 must replay with their old meaning. An empty cell does not end the row above it: the output of `prices show` has such cells, and must import to the same schedule.

**Test.** `absent_price_keeps_the_published_change` in `crates/settlement/tests/gateway/publications.rs`.
