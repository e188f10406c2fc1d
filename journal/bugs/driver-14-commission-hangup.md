# DRIVER-14: a hangup leaves the test power flowing

**Found by** a model tester of devices.

**Symptom.** After SIGHUP during `site commission`, a battery stayed at 170 kW until its watchdog expired.

**Cause.** SIGHUP had no handler, also in a running site. A closed output pipe and a panic ended commissioning without a write too.

**Fix.** All three take the path that writes 0 W. A process under `nohup` still ignores SIGHUP.

**Test.** `commissioning_ends_in_order_when_its_terminal_or_pipe_closes` in `cli/tests/fleet/owner.rs`.
