# One reading near 0 W completed `site drain`

**Found by** a model tester of the connectors, by reading the code.

**Symptom.** A locally controlled battery whose power passed through 0 W was reported idle.

**Cause.** Only the newest reading counted.

**Fix.** All readings of the last 4 s must be idle.

**Test.** `power_that_passes_through_zero_has_not_stayed_idle`.

**Cost and limits.** A drain takes up to 4 s longer. A local controller that holds 0 W can start again afterward.
