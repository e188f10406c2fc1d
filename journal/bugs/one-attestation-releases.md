# One gateway together with a removed key could release a stop

- **Found by** the model that added attestations, as their stated cost.
- **Symptom.** In the code and a unit test: one gateway's attestation certified any release of a former key.
- **Cause.** The attestation replaced the majority always, although only two cases need it.
- **Fix.** It counts only if the release predates both its key's removal and a change of the gateways, or if the removal has no time.
- **Test.** `one_gateway_and_a_removed_key_release_nothing`
- **Cost.** A release that one gateway stored under 0.2.0 no longer spreads if its key is removed after the upgrade and before a majority has seen it. Nodes with the stop then stay stopped.
- **Second fix.** Those two cases still let a dishonest gateway end any stop. A gateway that accepts a stop now signs its manifest revision, and no key that this revision
  has removed ends the stop (`removed_key_releases_no_stop_that_was_accepted_after_its_removal`). That costs one signature per stop.
- **Remains.** A stop from before the removal. Either its key released it and only one honest gateway stored that [before the upgrade](upgrade-splits-stop-state.md) or a change of the gateways,
  or a dishonest gateway signs the same release today with the same date. Every other node holds the same bytes in both histories, so no fix exists. Repeating the stop protects it.
