# A retired member was `missing` in the period after its final receipt

**Found by** a model tester that recorded clients' requests.

**Symptom.** A retirement that only a cut-off gateway knew at a period's end left the site its weight in the next period. That close never became final without the removed owner's file.

**Cause.** Only a file carried a final receipt into a later period.

**Fix.** The close fetches the newest receipt of each removed member that has a weight and no receipt in a period. If it is final, the member owes exactly its share.

**Test.** `final_receipt_covers_a_later_period_in_which_the_member_has_kept_its_weight`.

**Cost.** One request per such member.
