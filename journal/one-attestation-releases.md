# One gateway together with a removed key could release a stop

- **Found by** the model that added attestations, as their stated cost.
- **Symptom.** In the code and a unit test: one gateway's attestation certified any release of a former key.
- **Cause.** The attestation replaced the majority always, although only two cases need it.
- **Fix.** It counts only if the release predates both its key's removal and a change of the gateways, or if the removal has no time.
- **Test.** `one_gateway_and_a_removed_key_release_nothing`
- **Cost.** A release that one gateway stored under 0.2.0 no longer spreads if its key is removed after the upgrade and before a majority has seen it. Nodes with the stop then stay stopped.
- **Remains.** A dishonest gateway with a key that 0.2.0 removed can release, because an honest gateway [after an upgrade](upgrade-splits-stop-state.md) has no better evidence. It can also end a stop that predates both the key's removal and a change of the gateways.
