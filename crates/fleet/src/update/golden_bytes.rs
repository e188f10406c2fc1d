//! Manifests, their updates, and the messages that carry those.

use super::envelope::Envelope;
use super::{ManifestUpdate, encode_update, message, sealed_transfer};
use nexbridge_fixtures::{GoldenBytes, OPERATOR_SECRET};
use nexbridge_types::{Manifest, NodeManifest};

#[test]
fn manifests_and_updates_are_unchanged() {
    let mut golden = GoldenBytes::default();
    golden
        .add_signable::<Manifest>()
        .add_signable::<NodeManifest>()
        .add_signable::<Envelope>();
    let update: ManifestUpdate = golden.build_sample();
    golden
        .add_bytes("update", &encode_update(&update, [7; 32], &OPERATOR_SECRET))
        .add_type::<message::Message>("message")
        .add_type::<sealed_transfer::Message>("sealed message")
        .assert_unchanged("manifests");
}
