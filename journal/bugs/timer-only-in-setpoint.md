# A revert timer that only `setpoint` writes was neither doubled nor read back

**Found by** a model tester of the connectors, by reading.

**Symptom.** A device that refused the timeout never entered service. One that kept a longer timeout was reported with the written one.

**Cause.** Only the responses to `start` reached the watchdog's state.

**Fix.** The response to a setpoint's write does too, if that write includes the timer. If it refuses a timeout that the device has not
accepted before, the setpoint is repeated with twice the timeout.

**Test.** `timer_in_the_setpoint_is_doubled_while_the_device_refuses_it` and `timer_in_the_setpoint_is_read_back`.

**Cost.** A timer register that always reads 0 now counts as no watchdog, as it does under `start`.
