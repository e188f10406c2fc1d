# Emptied nodes certify a removed key's release (TRUST-4 remains)

- **Found by** a model tester (commands), with `emptied_island_certifies_removed_key.py`.
- **Symptom.** Two emptied gateways and an emptied site certified a removed key's release.
- **Cause.** A round with one site counted as proof that the manifest was current.
- **Fix.** A gateway that starts with an empty data directory countersigns a release only after a round with most sites.
- **Test.** `removed_key_releases_nothing_through_emptied_gateways_with_few_sites`
- **Cost.** In a new fleet with at most half of its sites, a release applies but is not `delivered`. The island's other orders [end by their dates](removed-key-stops-through-isolated-gateway.md).
