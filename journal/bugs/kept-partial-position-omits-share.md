# `--final --previous` billed no share after a close had kept an incomplete position

- **Found by** a model tester of the close's fixes.
- **Symptom.** A stopped site got 97.76 instead of 64.70, and the others' lines were `final`.
- **Cause.** Only the status `provisional` showed that a position lacked the end of its period. A close that kept the position wrote `missing`.
- **Fix.** The kept line's `scope` ends with `(partial)`.
- **Test.** `forced_close_needs_the_file_behind_a_position_that_lacks_the_end_of_its_period`
- **Cost.** None.
