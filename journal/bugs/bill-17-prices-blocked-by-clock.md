# BILL-17: one wrong clock blocks prices

**Found by** a model tester of the clients.

**Symptom.** After one publication from a host that was a day ahead, all others were refused for a day. A gateway that was two minutes behind refused every publication.

**Cause.** Client and gateway took the sequence and its bound from their wall clocks, and the client never corrected it.

**Fix.** Both use fleet time, as does the default of `--from`. A refusal names `highest_sequence`, whose successor is always allowed, so a log of 0.2.0 with a future sequence is not blocked either. The status request also checks the fleet id. It costs two status requests per command.

**Test.** `step_of_a_gateways_wall_clock_does_not_block_prices` in `cli/tests/fleet/prices.rs`, and `tests/python/test_prices.py`.
