# `ledger verify` reported a retired site's final receipt as missing

**Found by** a model tester of the operator's tools, in the code.

**Symptom.** A site that was killed after filing its final receipt was removed before it stored the acknowledgement. Every later audit of its last month failed.

**Cause.** `verify` required an acknowledged final receipt, and a removed site cannot fetch one.

**Fix.** The manifest records that a retirement was completed, which takes a saved final receipt. A pending final receipt then ends the site's sequence.

**Test.** `site_that_is_removed_before_it_stores_its_final_acknowledgement_verifies`. Its first version never removed the site. For a member, the pending receipt is still reported.

**Cost.** The site's own statement keeps showing that receipt as pending, and `verify` checks only the site's signature on it.
