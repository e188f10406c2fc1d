# TRUST-13: `fleet up` deletes an added site

**Found by** a model tester of the fleet tools.

**Symptom.** `fleet up` on a host bundle removed a site from `launch.json` that `fleet add` had added, and exited with 0.

**Cause.** The bundle's manifest predates the site, and an unknown node counted as retired.

**Fix.** Only a former member is removed.

**Test.** `site_that_an_older_manifest_does_not_know_stays_in_the_plan` in `crates/fleet/src/host/control.rs`.
