# A site with a reset clock saved nothing after a fast provisional time was corrected

**Found by** a model tester of the operator's tools, with `corrected_fast_time_blocks_saving.py`.

**Symptom.** The other sites saved interval 21, and that site stayed at interval 1.

**Cause.** It awaited a header from the interval of its first unverified time on, which was an hour ahead.

**Fix.** It uses the earliest interval of any unverified time.

**Test.** `site_saves_after_its_fast_unverified_time_has_been_corrected` failed without the fix. The script passes.

**Cost.** None known.
