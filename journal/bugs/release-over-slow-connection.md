# A release was refused for good over a slow connection

- **Found by** a model tester (commands), in the code.
- **Symptom.** A release of a stop that is dated ahead must be within 300 ms after that date. With a round trip above 600 ms, every attempt was later.
- **Cause.** The client added half of the round trip to the refusal's time, which does not advance in that case.
- **Fix.** A release has the earliest fleet time that the reply allows.
- **Test.** `release_over_a_slow_connection_is_not_dated_ahead_of_the_refusal`
- **Cost.** A release arrives with an age of one round trip instead of half of one, so it needs a round trip below 2 s.
