# TRUST-14: a failed `fleet init` deletes files

**Found by** a model tester of the fleet tools.

**Symptom.** `fleet init` on a host bundle failed, and the bundle lost `launch.json` and `simulated-sites.csv`.

**Cause.** Moving the staged files replaced existing ones, and the rollback then removed them.

**Fix.** Under the directory's lock, nothing is moved if any destination exists, unless it is an empty directory.

**Test.** `existing_file_is_neither_replaced_nor_removed` in `crates/fleet/src/staging.rs`.
