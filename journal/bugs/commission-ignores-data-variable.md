# `site commission` ignored `NEXBRIDGE_SITE_DATA`

**Found by** a model tester of the connectors.

**Symptom.** It took no lock, and moved power beside the running site.

**Cause.** Its `--data` had no variable.

**Fix.** It has.

**Test.** `test_battery[commission_beside_site]`.

**Cost and limits.** None.
