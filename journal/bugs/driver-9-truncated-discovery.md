# One exception during discovery kept a site out of service

**Found by.** A model tester of the area "devices".

**Symptom.** "SunSpec model 713 is missing" lasted until the process restarted.

**Cause.** Any exception ended the chain of models, and discovery never ran again.

**Fix.** A header read is repeated once after an exception other than 2. If the chain has no end model, or lacks a
required model or one with a known limit or fault, its end is read with the limits. New content there causes a new
connection.

**Test.** `models_after_a_failed_header_read_are_found` and `models_that_appear_after_a_boot_are_found`.

**Cost and limits.** A device without an end model has one more periodic read.
