# One gateway's slow clock lets an older release discard a newer stop

- **Found by** a model tester (commands), with `slow_gateway_loses_stop.py`.
- **Symptom.** An older release discarded a stop that a rebooted, cut-off gateway had accepted.
- **Cause.** The client dated the stop by that gateway's slow wall clock.
- **Fix.** Without a majority's time, the client uses the later of its own and the gateway's clock. That left the stop lost if the client ran on the same machine, or signed with the gateway's time. The gateway therefore also stores when it accepted the stop, by its boot clock. Once it has an established time, it signs the true date if the stop's is over 2 s earlier, and all nodes order the stop by that.
- **Tests.** `stop_at_a_gateway_with_a_slow_clock_yields_only_to_a_release_after_its_acceptance`, `stop_is_not_dated_by_the_wrong_clock_of_a_gateway_that_is_cut_off`
- **Cost.** One gateway can revive an old stop. As the initiator it could already idle the fleet.
- **Conflict.** A fast clock dates the stop ahead, so a release that is given before the links return does not end it. Moving a date back would let one gateway void a stop, so the stop wins, and the operator repeats the release.
- **Remains.** The true date is unknown if the gateway loses its disk, or reboots again with a stepped wall clock, before its links return.
- **Regression.** A model tester found that a reboot with an earlier wall clock dated a released stop at that reboot, and revived it. The gateway now corrects nothing if its wall clock is before the acceptance (`reboot_with_an_earlier_wall_clock_revives_no_released_stop`). A smaller step back can still revive it.
