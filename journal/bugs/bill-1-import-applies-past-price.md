# BILL-1: a large import signs an interval at an old price

**Found by** a model tester of billing.

**Symptom.** An interval that ended during `prices import` of a year's file was signed at 194.00 instead of 0.10.

**Cause.** The client sent lists of 4,000 rows in ascending order. The last price of a list holds until the next published change, so between two lists a price from months ago covered the running interval. An interrupted import left such a price in force, also for future intervals.

**Fix.** The client sends the latest list first, and each earlier list ends at a row that is already published. With BILL-10, a list that lies wholly before the change in force affects nothing. Every intermediate state thus gives each interval its old or its new price. Collapsing past rows in the client was rejected: it needs the client's clock, and does not cover interruptions. An atomic import would need staged commands in the log. The fix costs nothing.

**Test.** `no_batch_ends_before_an_unpublished_row` in `crates/gateway/src/client/settlement.rs`, with BILL-10's tests.
