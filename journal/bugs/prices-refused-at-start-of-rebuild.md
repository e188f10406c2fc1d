# Prices were refused in the first seconds of a rebuild

**Found by** a model, when `sites_rebuild_the_log_after_every_gateway_has_lost_its_disk` failed in three of six runs.

**Symptom.** `prices import` just after `fleet rebuild-log` was refused, although all sites were connected.

**Cause.** A gateway refuses prices until the entry sites have reported, and updates that list once a second.

**Fix.** A request for prices waits up to 4 s for the reports. A report no longer waits for a repetition if its exclusion list is new; both enter
the log together. That was my first guess at the cause, but a test of it passed without the change.

**Test.** The same test. It shows the bug only if an interval ends within a second of the rebuild.

**Cost.** While a site is awaited, the refusal takes 4 s.
