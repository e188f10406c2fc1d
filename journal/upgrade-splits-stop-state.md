# After an upgrade, the fleet charges for a delivered discharge

- **Found by** a model tester (commands), with `upgrade_splits_stop_state.py`.
- **Symptom.** After an upgrade, an obsolete stop and its release each held at some nodes, and the fleet charged for a delivered discharge.
- **Cause.** Orders of 0.2.0 have no countersignatures. The stop spread with one gateway's, and the release of a removed key needed more.
- **Fix.** A gateway attests a release that it holds as certified, and one attestation certifies a release of a known former key.
- **Test.** `release_that_one_gateway_stored_before_the_upgrade_ends_the_stop_of_another`
- **Cost.** A compromised gateway together with a removed operator key can release a stop. A release that a cut-off 0.2.0 gateway took from a removed key spreads after the upgrade. Open: if no gateway has the 0.2.0 release, the split remains, and stopped sites still offer power under a stopped initiator.
