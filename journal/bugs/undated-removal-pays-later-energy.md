# A removal that 0.2.0 signed paid the former member's later energy

**Found by** a model tester of the operator's tools.

**Symptom.** A `final` close paid 295.79 for a discharge after `fleet retire --force`.

**Cause.** Release 0.2.0 recorded no time with a revision, and the close took that for a removal at the period's end.

**Fix.** Only the interval after the member's last receipt counts for certain. Later energy leaves the close provisional: `--accept` pays it, and `--final` does not.
The close cannot decide: a site that was cut off and removed an hour later has the same file and manifest as one that was removed at once.

**Test.** `energy_that_may_follow_an_undated_removal_is_paid_only_on_request`.

**Cost.** The treasurer must choose, and can choose only all or none of that energy.
