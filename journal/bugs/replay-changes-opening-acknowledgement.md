# A gateway that replayed the log after a rebuild derived another acknowledgement

**Found by** the model that reviewed [the fix for joiners](rebuild-disputes-intact-joiner.md), which had widened it from late starters to every joiner.

**Symptom.** A site joined, and later the log was rebuilt from one intact gateway. The emptied ones then gave its opening receipt another first interval, and rejected all of its later receipts in the log.

**Cause.** Applying an opening receipt asked the manifest for its newest rebuild, so the result depended on when a gateway applied the entry.

**Fix.** It asks for the rebuild that began the log's generation at that entry.

**Test.** `replay_after_a_rebuild_repeats_the_acknowledgement_of_an_earlier_opening_receipt`.

**Cost.** None.
