# BILL-10: a late price overrides a later change

**Found by** a model tester of billing.

**Symptom.** `prices set 5 --from T1`, repeated after a change at T2, replaced the price of T2 from the running interval on.

**Cause.** The log moved past changes to the running interval, and forgot the changes that headers had consumed.

**Fix.** Changes keep the interval that they name, and the log stores that interval for each price in force. A change that ends before it is skipped; if nothing remains, the command says so and `first_interval` is null. A log of 0.2.0 and a rebuilt one take the interval from the last step in their headers. They cannot see a change that repeated the price before it.

**Test.** `late_price_ends_at_a_later_change_that_has_a_header` and `late_prices_are_ordered_by_the_intervals_that_they_name` in `crates/settlement/tests/gateway/publications.rs`.
