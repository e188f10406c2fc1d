# A lagging gateway published the prices of a removed key

**Found by** a model tester of the core, by reading.

**Symptom.** In a test, the log accepted a list whose key the leader's manifest had removed.

**Cause.** Only the gateway that received the list verified it.

**Fix.** The leader verifies it again when it proposes it. A leader that has not yet received the removal still accepts it.

**Test.** `gateway_with_an_old_manifest_publishes_no_prices_of_a_removed_key`.

**Cost.** One more verification per list.
