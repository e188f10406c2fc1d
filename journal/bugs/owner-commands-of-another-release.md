# The owner's commands gave a JSON error for a site of 0.2.0

**Found by** a model tester of the driver fixes.

**Symptom.** "missing field `is_handover_complete`" or "unknown variant". `site clear-latch` took effect and then failed.

**Cause.** The requests and the status have changed.

**Fix.** Each command first reads the status. If that has another format, it changes nothing, and names the cause and the remedy.

**Test.** `site_of_another_release_gets_no_change_and_the_error_names_the_remedy`.

**Cost and limits.** One more local request. The commands do not control an old site, whose drain and concurrent limits have known bugs.
