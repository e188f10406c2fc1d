# `/openapi.json` did not describe each field

**Found by** a model tester (connectors), as a lead.

**Symptom.** 82 fields and parameters had no description.

**Cause.** Nothing checked it.

**Fix.** Each has one.

**Test.** `every_field_and_parameter_has_a_description`.

**Cost.** None.
