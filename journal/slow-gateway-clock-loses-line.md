# A waiting setpoint lost to an older one after the gateways rebooted with slow clocks

**Found by** a model tester of the clients, with `slow_gateway_clock_loses_stream_line.py`. Release 0.2.0 does not have it.

**Symptom.** The client reported "superseded by another client's command", and the older setpoint kept running.

**Cause.** The line took its sequence from a gateway's slow clock. A delayed setpoint got a new one only while sequences were ahead of the fleet time.

**Fix.** It also gets one if its sequence proves to be earlier than its true time.

**Test.** `setpoint_that_a_slow_clock_has_numbered_outranks_only_an_older_command` fails without the fix. The script passes.

**Cost.** None measured.
