# A harmless restore hid receipts that a rebuild had lost

- **Found by** a model tester of the close's fixes.
- **Symptom.** Saved intervals changed, and the close was `final` with -152.34 for -129.06.
- **Cause.** A statement has one range of intervals that were filed after a loss of the ledger. Of two in a period it kept the longer, whichever spanned the rebuild.
- **Fix.** The range covers both, unless the log had never been rebuilt at the end of the first.
- **Test.** `other_continuation_does_not_hide_one_that_spans_a_rebuild`. It replaces the check that a shorter gap without any rebuild is ignored.
- **Cost.** One byte per receipt. From a fleet's second rebuild on, a site that loses its ledger both before and after it in one period is `disputed`, even if neither loss spanned it.
