# Refused writes left a revert timeout of 60 s

**Found by.** A model tester of the area "devices".

**Symptom.** After 2 s of refused writes, the battery of a killed site kept its power for a minute.

**Cause.** Each refusal doubled the timeout, and nothing lowered it.

**Fix.** The doubled value expires after 5 s. That delay doubles up to 10 minutes while the device refuses only the
timer.

**Test.** `revert_timeout_recovers_from_refused_writes`.

**Cost and limits.** A device with a real minimum gets a few refused writes every 10 minutes.
