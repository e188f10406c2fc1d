# A delivered release does not always outlast its key

- **Found by** a model tester (commands), with `added_site_misses_release.py`.
- **Symptom.** A new site missed a release whose key was removed, and discharged without a command. A returning node stayed stopped.
- **Cause.** The release needed a key that the node had seen, and half of today's gateways.
- **Fix.** An attestation outlasts added gateways. The key of a certified order counts as known. A gateway majority makes an unknown key's release valid unless it ends a known key's stop.
- **Test.** `release_outlasts_its_key_only_with_a_majority_of_the_gateways_of_its_time`, `release_of_an_unlisted_key_applies_unless_it_ends_the_stop_of_another_key`
- **Cost.** An unknown key's order lasts only while a majority of the current gateways has countersigned it.
- **Second fix.** A node with an exported manifest stayed stopped if one key stopped it and another, which only revision 1 lists, released it. An update now names the keys that it removes. Test: `node_with_an_exported_manifest_learns_when_a_key_of_the_first_revision_was_removed`. If 0.2.0 signed that update, no signed record of the key is left, and the node stays stopped and out of service until another release.
