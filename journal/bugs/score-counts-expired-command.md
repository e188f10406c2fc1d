# The score counts an expired setpoint

**Found by** a model tester of the status fixes.

**Symptom.** Without a majority, a gateway counted 42,500 Wh for a command of 12,500 Wh.

**Cause.** The fix of VIEW-2 extends the last command over unmeasured time, and ignores a recorded expiry.

**Fix.** Each row of `power` says whether the gateway knew the command, and such a row ends the previous command. A gateway without a majority knows it while it has lost no site, because every site passes setpoints on.

**Test.** `command_counts_as_undelivered_while_the_gateway_is_down_or_cut_off`.

**Cost.** One more column. If sites are lost together with the majority, the last command still counts, because renewals may have been missed.
