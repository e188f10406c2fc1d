# CMD-14: a step of the station's clock inverted the time tag check

- **Found by** a model tester of the clients area.
- **Symptom.** After a correction of 30 s, current commands and the stop were refused, and a 30 s old setpoint ran.
- **Cause.** A clock synchronization was kept as an offset from the wall clock.
- **Fix.** It is kept against the boot clock.
- **Test.** `step_of_the_wall_clock_does_not_move_the_synchronized_clock`.
- **Cost.** None.
