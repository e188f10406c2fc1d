# The score counts an expired setpoint

**Found by** a model tester of the status fixes.

**Symptom.** Without a majority, a gateway counted 42,500 Wh for a command of 12,500 Wh.

**Cause.** The fix of VIEW-2 extends the last command over unmeasured time, and ignores a recorded expiry. It stays, because a hidden shortfall was worse.

**Fix.** None yet; the bug is open.

**Test.** `clients/score_counts_expired_command.py` in `tests/known_issues`.
