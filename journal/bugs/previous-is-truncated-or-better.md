# `--previous` accepted a truncated file, and `--final` reversed a complete amount

**Found by** a model tester of the operator's tools, the second in the code.

**Symptom.** A cut output paid its absent members again. A forced close with a member's older file replaced the amount that its newer file had settled.

**Cause.** Nothing checked that the rows balance. A [settled position](settled-position-in-the-pool.md) stayed only with a missing, withheld or disputed member.

**Fix.** In an output of this release, every row must have its `scope`, and positions and pool shares must sum to zero. A file without rows is refused. A position with `max_owed` 0 also
stays against a statement that ends early.

**Tests.** `truncated_output_is_refused`, `older_file_does_not_reverse_a_complete_amount_in_a_forced_close`.

**Cost.** A treasurer who deletes rows must also delete the column `scope`.

**Further cuts.** A second tester read that a cut within the first row, or before rows that sum to zero, went unnoticed. A header with `scope` now requires it in every row, and every member with a weight
needs a row. `truncated_output_is_refused` and `output_that_lacks_balanced_rows_is_refused` failed without that. Eight earlier scripts on `--previous` still pass on real processes; none of them cuts a file.

**A later period's output.** With the output of `--period 1`, the close of the month pays period 0. That is right if no other close has paid it, which no input shows, and a close with a gap writes the same scope.
The close says so (`close_names_the_earlier_periods_that_the_previous_output_omits`).
