# `max_read_count` was exceeded

**Found by.** A model tester of the area "devices".

**Symptom.** With a limit of 10, `site probe` read 16 registers and failed.

**Cause.** A string was one indivisible span.

**Fix.** Strings are read in parts. A file whose limit is below its longest number is refused, because two reads could
tear the value.

**Test.** `strings_are_read_in_parts_of_max_read_count`.

**Cost and limits.** None known.
