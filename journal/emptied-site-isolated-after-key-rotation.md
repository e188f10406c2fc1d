# An emptied site stays isolated after its neighbors were rekeyed

**Found by** a model tester of the core.

**Symptom.** The site could not reconnect without a file from `fleet export`.

**Cause.** Its installed manifest has only its neighbors' old keys, and updates need a link.

**Fix.** None yet; the bug is open.

**Test.** `cluster/emptied_site_isolated_after_key_rotation.py` in `tests/known_issues`.
