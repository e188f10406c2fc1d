# A rekey and a restore lifted the owner's limits

- **Found by** a model tester of the operator's tools.
- **Symptom.** A limit that was set after the backup was gone, without a warning.
- **Cause.** The manual's steps left `17.limits.json` beside the old key, and the restore replaced the data directory's newer limits.
- **Fix.** A restore keeps the directory's own limits, like its latch, unless they are the defaults: a second model tester showed that `site drain` in an empty directory then lifted the backup's. The manual names every file beside the key.
- **Test.** `backup_restores_the_limits_unless_the_directory_has_its_own`
- **Cost.** A restore no longer returns to older limits. `site limits` does.
