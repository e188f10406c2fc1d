# After an upgrade, the fleet charges for a delivered discharge

- **Found by** a model tester (commands), with `upgrade_splits_stop_state.py`.
- **Symptom.** After an upgrade, an obsolete stop and its release each held at some nodes, and the fleet charged for a delivered discharge.
- **Cause.** Orders of 0.2.0 have no countersignatures. The stop spread with one gateway's, and the release of a removed key needed more.
- **Fix.** A gateway attests a release that it holds as certified, and one attestation certifies a release of a known former key.
  An initiator that is stopped, but holds a newer setpoint, announces an active fleet, so stopped sites offer no power and a split cannot become wrong power.
- **Tests.** `release_that_one_gateway_stored_before_the_upgrade_ends_the_stop_of_another`, `sites_that_have_missed_a_release_with_the_initiator_offer_no_power`
- **Cost.** See [the attestation](one-attestation-releases.md). A release that a cut-off 0.2.0 gateway took from a removed key spreads after the upgrade. After a stop with a lower sequence than the last setpoint, sites count as out of service until the release.
- **Conflict.** If no gateway has the 0.2.0 release, only sites vouch for a removed key's signature. The stop wins, status shows it, and another release ends it.
