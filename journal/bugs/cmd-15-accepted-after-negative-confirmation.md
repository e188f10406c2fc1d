# CMD-15: a command was accepted after its negative confirmation

- **Found by** a model tester of the clients area.
- **Symptom.** With the station's clock 4 s ahead and a request delayed by 5.5 s, 3 MW ran from 3 s after the negative confirmation.
- **Cause.** The first command was dated by the wall clock, so gateways accepted it for longer than the client waited. A broken or
  abandoned request was also given up at once, while it could still arrive.
- **Fix.** A setpoint is dated only by a reading of the fleet time. While any request may be on its way, the outcome waits until the
  gateways' limit of 2 s, plus the reading's uncertainty, has passed.
- **Tests.** `first_request_has_the_fleet_time_as_its_sequence_and_date` and `broken_request_has_no_final_outcome_while_a_gateway_would_accept_it`.
- **Cost.** After a broken connection, the answer takes 2.5 s.
- **Remains.** Recorded bug 62: a gateway that accepts a command and whose answer is lost runs it for at most 10 s, with point 112 at 3.
  No protocol tells a lost request from a lost answer, and a withdrawal can be lost too. IEC-5 states this case.
