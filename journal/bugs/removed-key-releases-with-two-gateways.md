# With two gateways, a removed key releases the whole fleet

- **Found by** a model tester (commands), with `removed_key_releases_with_two_gateways.py`.
- **Symptom.** With two gateways, a removed key released the fleet through the one that was cut off.
- **Cause.** Half of the gateways certified a release, and the other half sufficed for the removal.
- **Fix.** A release needs more than half.
- **Test.** `release_outlasts_its_key_only_with_a_majority_of_the_gateways_of_its_time`
- **Cost.** A release that only half of the gateways held, and that was therefore not `delivered`, ends with its key.
