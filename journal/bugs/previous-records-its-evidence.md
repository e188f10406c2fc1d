# `--final --previous` reversed paid positions, and kept shares that were no longer owed

**Found by** model testers of the operator's tools, in the code and with `older_file_reverses_partial_amount.py` and `zero_bound_omits_share.py`.

**Symptom.** A forced close took back what a newer, incomplete file or an `--accept` had paid, and so did older files of an open period. It kept the share
that it had billed a missing member although that member had filed more receipts since. It billed no share if the earlier `max_owed` was 0.00.

**Cause.** An output did not say on which evidence a position rested. The next close guessed that from `status` and `max_owed`.

**Fix.** The `scope` of an incomplete position names the end of its statements, and the start of any billed share. A close whose statements reach as far computes the position anew.
Any other keeps it, or ignores `--final` and asks for the file if the share in it is absent or outdated. For an output of 0.2.0, `missing` without a previous amount means no statement, and `final`
with `max_owed` 0 a complete one if the close has one period.

**Tests.** `forced_close_bills_by_the_best_paid_evidence_or_asks_for_it` compares random sequences with closes without `--previous`. Also
`forced_close_reverses_no_uncertain_energy_that_was_paid`, `older_files_of_an_open_period_reverse_nothing`, `complete_amount_of_release_0_2_0_survives_an_older_file`
and `share_that_release_0_2_0_has_billed_a_missing_member_follows_its_receipts`. I saw all five fail without the fix.

**Real processes.** Both scripts pass, as do eight earlier ones on `--previous` and open periods (one run each).

**Cost.** A longer `scope` in incomplete lines. Omitting `--accept` does not undo it; the treasurer edits the previous file for that.

A related lead, that files from an open period make a close provisional with exit code 0, is the documented behavior of 0.2.0, and its amounts are right.
The close now names that period (`provisional_close_names_its_open_period`).
