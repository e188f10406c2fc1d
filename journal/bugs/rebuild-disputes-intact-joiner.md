# After a rebuild, the close disputed a new member that had lost nothing

**Found by** a model tester that recorded clients' requests.

**Symptom.** The gateways lost their disks between a joiner's opening receipt and its first interval. The close paid it 0.

**Cause.** The close took the intervals before the enrollment for lost ones. It could not just skip them: a rebuilt log started an emptied joiner
at the current interval while the period of its enrollment was still running, so both looked alike.

**Fix.** A rebuilt log always starts such a site with the period of its enrollment. An opening receipt that starts later is therefore the original one.

**Tests.** `joiner_whose_opening_receipt_precedes_the_rebuild_is_final`, `opening_receipt_after_a_rebuild_within_the_period_of_the_enrollment_starts_with_it`.

**Cost.** A member that is enrolled before a rebuild and first starts after it needs `--accept` in the same period too.
