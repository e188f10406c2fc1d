//! The layouts of version 3 manifests and updates, which extend those of version 2 and have no protocol level.
//! Their signatures cover these encodings, so no field may change.

use crate::update::VerifiedUpdate;
use crate::version_2;
use nexbridge_types as current;
use nexbridge_types::keys::SignerKey;
use nexbridge_types::manifest::RevisionRecord;
use nexbridge_types::signed::Signable;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub(crate) struct Manifest {
    start: version_2::Manifest,
    revisions: Vec<RevisionRecord>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ManifestUpdate {
    start: version_2::ManifestUpdate,
    record: Option<RevisionRecord>,
    removed_operator_keys: Vec<SignerKey>,
}

impl Signable for Manifest {
    const DOMAIN: &'static str = "nexbridge manifest v3\0";
}

impl Signable for ManifestUpdate {
    const DOMAIN: &'static str = "nexbridge manifest update v3\0";
}

impl From<Manifest> for current::Manifest {
    fn from(old: Manifest) -> Self {
        Self {
            revisions: old.revisions,
            ..old.start.into()
        }
    }
}

impl From<ManifestUpdate> for VerifiedUpdate {
    fn from(old: ManifestUpdate) -> Self {
        let mut verified = Self::from(old.start);
        if let Some(update) = &mut verified.body {
            update.record = old.record;
            update.removed_operator_keys = old.removed_operator_keys;
        }
        verified
    }
}
