# After about 150,000 elections, a gateway that answered a starting one exited

**Found by** a model that read the log's code.

**Cause.** The answer held the index of every term, from which the starting gateway computed where the two logs part. That outgrew a message.

**Fix.** The answer has only the last position and the voters. The two gateways find their last common position by turns: each names its own last
position that exceeds neither the term nor the index of the other's. Entries are replaced only after a position that both have, as before.

**Test.** `outline_fits_a_message_after_any_number_of_elections` and `alternating_bounds_end_at_the_last_common_position`. The model check covers the exchange.

**Cost.** One more fetch for each term in which the logs conflict.
