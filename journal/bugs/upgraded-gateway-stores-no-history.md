# An upgraded gateway stored no history

**Found by** a model tester of the log's fixes. No release had the bug.

**Symptom.** After the upgrade from 0.2.0, every write and export of the history failed.

**Cause.** The column `is_command_known` was added to a migration that 0.2.0 had already applied. No test opened a history of that release.

**Fix.** The column has its own migration.

**Test.** `history_of_release_0_2_0_keeps_its_rows_and_takes_new_ones`, on a file that 0.2.0 wrote.

**Cost.** None.
