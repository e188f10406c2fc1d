# Isolated refused writes took a battery out of service for ever longer

**Found by** a model tester of the devices, by reading.

**Symptom.** One refused write every 10 s kept the battery out of service for 4 s, and then for longer.

**Cause.** Any refusal within 30 s of the previous one doubled the hold that is meant for a device that accepts only 0 W.

**Fix.** The refusal of a power that the device has accepted since the previous refusal is a new fault, and has no hold.

**Test.** `isolated_refusals_of_an_accepted_power_do_not_lengthen_the_outage`.

**Cost.** A device that alternately accepts and refuses the same power leaves and enters service each time.
