# One gateway's fast clock revives a released stop

- **Found by** a model tester (commands), with `fast_gateway_revives_released_stop.py`.
- **Symptom.** A released stop returned with a cut-off gateway's links.
- **Cause.** The client signed a second stop with that gateway's fast wall clock.
- **Fix.** The client repeats the same stop with [a signed confirmation](replayed-stop-without-fleet-time.md), which a gateway without the fleet time accepts.
- **Test.** `stop_is_not_dated_by_the_wrong_clock_of_a_gateway_that_is_cut_off`
- **Cost.** One more round trip. A stop that reaches only the fast gateway is [still dated by it](slow-gateway-loses-stop.md).
