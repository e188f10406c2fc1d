# Status omitted a battery that was last seen under local control

- **Found by** a model tester of the connectors.
- **Symptom.** A battery delivered 800 kW under local control, and then its site stopped or its server fell silent. Status stated 0 W of uncontrolled power.
- **Cause.** The site kept reporting the watchdog's timeout of the time before, although such a battery obeys no write.
- **Fix.** A battery that does not operate or ignores its setpoint reports no watchdog, until it follows again.
- **Test.** `battery_that_was_last_seen_under_local_control_has_no_watchdog`
- **Cost.** A device file does not say which of its faults is local control, so a tripped battery that then falls silent counts as uncontrolled too.
- **Checked.** The test fails without the fix.
