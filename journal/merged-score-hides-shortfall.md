# The score omits a shortfall after gateways were down in turn

**Found by** a model tester of the status fixes.

**Symptom.** `history scores` gave 0.9999 where `history power` gave 0.586.

**Cause.** The export takes each hour's score from one gateway.

**Fix.** None yet; the bug is open.

**Test.** `clients/merged_score_hides_shortfall.py` in `tests/known_issues`.
