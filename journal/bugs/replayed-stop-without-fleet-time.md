# A gateway without the fleet time accepted a replayed stop

- **Found by** the model that added `uses_majority_time`, as its stated cost.
- **Symptom.** In the code and a unit test: anybody could add that unsigned field to a recorded stop. A gateway with a slow clock accepted one even without it.
- **Cause.** Nothing showed that the request was new.
- **Fix.** Such a gateway checks every stop against its own clock. To keep another date, the operator signs the stop together with the time from that gateway's refusal.
- **Test.** `gateway_without_the_fleet_time_takes_a_stop_of_another_clock_only_with_a_fresh_confirmation`
- **Cost.** One more round trip for a stop at a gateway with a wrong clock and no fleet time.
- **Remains.** A slow clock passes the date of a recorded stop again, and the gateway then cannot tell the replay from a new stop. The stop wins.
- **Regression.** A model tester found that over a slow link the confirmation used up a stop's last attempt, at a gateway that ignores it. An attempt now always follows a refused confirmation. `confirmation_delays_stop_past_deadline.py` shows it.
