# `--previous` accepted a truncated file, and `--final` reversed a complete amount

**Found by** a model tester of the operator's tools, the second in the code.

**Symptom.** A cut output paid its absent members again. A forced close with a member's older file replaced the amount that its newer file had settled.

**Cause.** Nothing checked that the rows balance. A [settled position](settled-position-in-the-pool.md) stayed only with a missing, withheld or disputed member.

**Fix.** In an output of this release, every row must have its `scope`, and positions and pool shares must sum to zero. A file without rows is refused. A position with `max_owed` 0 also
stays against a statement that ends early.

**Tests.** `truncated_output_is_refused`, `older_file_does_not_reverse_a_complete_amount_in_a_forced_close`.

**Cost.** A treasurer who deletes rows must also delete the column `scope`. A cut within the first row, or later before rows that sum to zero, goes unnoticed.
