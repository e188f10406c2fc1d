# POWER-2: a blocked log stops dispatch

**Found by** a model tester of load.

**Symptom.** With the logs on a hung disk, the next log line stopped every gateway, and the fleet fell to 0 W.

**Cause.** The node's thread and the HTTP thread wrote their log lines themselves.

**Fix.** A thread of its own writes them from a queue of 1,024 lines, and further lines are dropped. It costs one idle thread per process, and an abort can lose the newest lines.

**Test.** `gateway_dispatches_while_its_log_is_blocked` in `cli/tests/fleet/lifecycle.rs`.
