# Late registers were exchanged after a restart

**Found by** a seeded test of a model fixer: 200 of 30,000 random loads with registers up to a minute late.

**Symptom.** After a restart, discharge was billed as charge and vice versa, up to 87 kWh.

**Cause.** Late registers count the movement of the outage while the battery already runs the other way, which is what a reversed meter shows.
The code took the direction in the outage from the charge level, which a coarse level does not show, and forgot the direction before it.

**Fix.** An exchange within 90 s after a gap is a trial, marked as an estimate. It is undone if either register counts more than the power explains within
the next 90 s, as late registers must. Later exchanges do not rest on the counts of the first 90 s. Waiting those 90 s instead would have delayed every true exchange.
Treating every unconfirmed exchange as a trial after a restart failed: faulty reversed meters were un-exchanged in 100 of 10,000 seeds, so the sample stores the trial.

**Test.** `late_registers_are_billed_exactly_across_restarts`, now 2,500 seeds. None of 10,000 fails.

**Cost.** None in bytes: a flag of the sample became an enum. Only unreleased formats change.

**Checked.** `late_registers_are_billed_exactly_across_restarts` fails without the trial of an exchange.
