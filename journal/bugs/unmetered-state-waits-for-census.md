# Status learns of a battery's change only with the next periodic census (open)

**Found by** a model tester of the energy path, with `unmetered_state_waits_for_census.py`. 0.2.0 hid the power for longer.

**Symptom.** A battery under local control stopped answering. For 24 s the fleet delivered 2.2 MW, and status had 3.0 MW and no uncontrolled power.

**Cause.** A gateway lists the sites when a round's totals change, and otherwise finds a change with a summary every 30 s. The totals show neither that a site out of service has lost its readings, nor that its battery has lost its watchdog.

`drained_local_control_not_uncontrolled.py` fails in about 1 of 3 runs, with and without [the change to the deadline](local-control-after-freeze.md). The likely cause is the same: the site stops 10 s after its battery goes to local control.
If no census falls into that time, the gateways keep the old watchdog for the whole outage. That was read in the code, not traced.

**Why it is open.** No fix was tried. An earlier census or another total changes what or when sites send, which needs a new privacy audit. Counting every site that is out of service as uncontrolled would overstate the figure in each ordinary outage.

**Test.** `known_issue_battery_change_waits_for_the_periodic_census` is expected to fail. It shows the delay for the watchdog, and the script shows it for the readings on real processes.
