# Open: a waiting setpoint lost to an older one after the gateways rebooted with slow clocks

**Found by** a model tester of the clients, with `slow_gateway_clock_loses_stream_line.py`. Release 0.2.0 does not have it.

**Symptom.** The client reported "superseded by another client's command", and the older setpoint kept running.

**Cause.** The line took its sequence from a gateway's slow clock. A delayed setpoint got a new one only while sequences were ahead of the fleet time.

**Tried and undone.** A new sequence after the refusal made the script pass. Another model tester then showed, with `renumbered_line_overrides_newer_line.py`, that it lets an older line override a newer,
delivered one of a second client: that one also has a sequence from the slow clock, and is never refused. That is worse than a refusal which the client reports.

**Why the cause stays.** 0.2.0 numbers commands by the clients' clocks, so any wrong client clock misorders them.

**Test.** `setpoint_that_a_slow_clock_has_numbered_outranks_only_an_older_command`, an expected failure.
