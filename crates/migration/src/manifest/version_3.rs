//! The layouts of version 3 manifests and updates, which extend those of version 2 and have no protocol level.
//! Their signatures cover these encodings, so no field may change.

use super::version_2;
use nexbridge_types as current;
use nexbridge_types::keys::SignerKey;
use nexbridge_types::manifest::RevisionRecord;
use nexbridge_types::signed::Signable;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    start: version_2::Manifest,
    revisions: Vec<RevisionRecord>,
}

#[derive(Serialize, Deserialize)]
pub struct ManifestUpdate {
    pub start: version_2::ManifestUpdate,
    pub record: Option<RevisionRecord>,
    pub removed_operator_keys: Vec<SignerKey>,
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
