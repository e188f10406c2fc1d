# One gateway's slow clock lets an older release discard a newer stop

- **Found by** a model tester (commands), with `slow_gateway_loses_stop.py`.
- **Symptom.** An older release discarded a stop that a rebooted, cut-off gateway had accepted.
- **Cause.** The client dated the stop by that gateway's slow wall clock.
- **Fix.** Without a majority's time, the client uses the later of its own and the gateway's clock, and a gateway without the fleet time accepts a stop that is ahead.
- **Test.** `gateway_without_the_fleet_time_takes_a_stop_with_a_later_or_the_majority_time`, `stop_is_not_dated_by_the_wrong_clock_of_a_gateway_that_is_cut_off`
- **Cost.** A client's fast clock dates such a stop ahead, so only a release after the links return ends it. Open: the stop is still lost if the client's clock is as slow, or if an HTTP client signs with the gateway's time.
