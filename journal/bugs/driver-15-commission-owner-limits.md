# DRIVER-15: commissioning ignores the owner's limits

**Found by** a model tester of devices.

**Symptom.** It wrote 200 kW at a limit of 60 kW.

**Cause.** It never read the limits.

**Fix.** It reads them as the site does. Power limits bound the steps, charge limits select the directions, and a step that reaches a charge limit ends the test.

**Test.** `commissioning_keeps_the_owners_limits` in `cli/tests/fleet/owner.rs`.
