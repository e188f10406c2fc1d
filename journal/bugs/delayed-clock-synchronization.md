# A delayed clock synchronization inverted the time tag check

- **Found by** a model tester of the connectors.
- **Symptom.** After the master's stream had stalled for 10 s with a synchronization in it, a 10 s old setpoint ran, and current stops were refused.
- **Cause.** The station took the synchronization's transit time for a clock offset.
- **Fix.** The frames that its N(R) does not acknowledge bound the transit time. The clock stays if that explains the difference. Otherwise
  tags may be ahead by the bound. A stop whose tag is ahead of the synchronized clock passes if it matches the station's UTC.
- **Test.** `delay_of_a_synchronization_is_not_taken_for_a_clock_offset`.
- **Cost.** None.
- **Second fix.** If the stalled synchronization was the first of a master whose clock is off, a setpoint that stalled with it passed the age check.
  A setpoint's own N(R) now decides how much of that bound adds to its age. The test has the case, in place of an expected failure that required one
  estimate for all later commands, which would refuse the fresh ones of a master that had only read late.
  A model tester found that it also refused such a master with a correct clock. A synchronization that agrees with the previous estimate now adds nothing
  (`master_that_reads_late_and_confirms_its_clock_sends_current_setpoints`).
