# A restored closing receipt hid the loss of the later ones

**Found by** a model tester of the log's fixes.

**Symptom.** A site lost its disk together with all gateways, and filed five saved intervals again with their energy in the first. The close was `final`.

**Cause.** [Entry sites now return](forced-removal-after-rebuild-loses-receipts.md) its last receipt of the previous period, so it continued its
sequence. [The close](close-after-rebuild.md) noticed only a sequence that began anew.

**Fix.** A site that has lost its ledger states from which interval it continued, and when. The member is `disputed` if a rebuild lies between.

**Test.** `emptied_site_states_from_which_interval_it_has_continued_its_receipts` and `receipts_that_begin_anew_after_a_rebuild_are_not_final`.

**Cost.** Up to 5 bytes per receipt. `longer-outage-hides-lost-receipts.md` covers two losses in one period.
