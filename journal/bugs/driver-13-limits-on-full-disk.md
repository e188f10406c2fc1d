# DRIVER-13: limits on a full disk prevent the start

**Found by** a model tester of devices.

**Symptom.** With a full data disk, `site limits` failed, and every later start exited with 2.

**Cause.** The limits were stored beside the key, and a failure of their copy in the data directory was fatal, also at the start.

**Fix.** The file beside the key decides. A failed copy is logged, and repeated at the next start or change. A drain, which only the data directory records, still fails.

**Test.** `limits_apply_although_the_data_directory_refuses_their_copy` in `cli/tests/fleet/owner.rs`.
