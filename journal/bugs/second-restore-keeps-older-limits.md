# A second restore kept the limits of the first

**Found by** a model tester of the operator's tools, with `second_restore_keeps_older_limits.py`. Release 0.2.0 does not have it.

**Symptom.** The owner restored an old backup with a limit of 800 kW, and then the newest with 100 kW. The site discharged 650 kW.

**Cause.** A restore keeps the directory's own limits and latch, and took those of the previous restore for its own.

**Fix.** It notes what it has installed in `backup-state.json`. The next restore replaces whatever is unchanged.

**Test.** `second_restore_replaces_the_limits_and_the_latch_of_the_first` fails without the fix. The script passes.

**Cost.** One more file in the data directory.
