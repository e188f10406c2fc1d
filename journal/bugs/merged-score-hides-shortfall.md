# The score omits a shortfall after gateways were down in turn

**Found by** a model tester of the status fixes.

**Symptom.** `history scores` gave 0.9999 where `history power` gave 0.586.

**Cause.** The export takes each hour's score from one gateway.

**Fix.** `history scores` computes each hour that no gateway has measured completely from the merged rows of `power`.

**Test.** `shortfall_counts_although_the_most_complete_gateway_has_missed_it`.

**Cost.** Such an hour reads 3,600 rows from each gateway. The dashboard still scores what its own gateway has measured, and states that time.
