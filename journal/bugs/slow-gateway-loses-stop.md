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

## Why no fix exists for a second reboot

A release is given at 50 s. The gateway reboots, and has the fleet time at 100 s. In each pair, it holds the same readings and messages:

| Wall clock at the stop, and at 100 s | The stop is given before the release | The stop is given after it |
|---|---|---|
| 10 s, 30 s | At 10 s; the clock steps back by 70 s | At 80 s; the clock is always 70 s slow |
| 10 s, 5 s | At 10 s; the clock steps back by 95 s | At 60 s; the clock is 50 s slow, and steps back by 45 s |
| 10 s, 100 s | At 10 s; the clock is correct | At 60 s; the clock is 50 s slow, and is corrected |

Any rule is wrong for one history of each pair. The gateway had no majority, so it has not called the stop delivered.

## Why a fast date stands

Either the stop preceded the release and its gateway truthfully says so, or it followed the release and a dishonest gateway says the same. Other nodes cannot tell these apart,
and the stop's signature does not name the gateways that received it. Trusting the claim would let one gateway end a stop, so the operator repeats the release instead.
