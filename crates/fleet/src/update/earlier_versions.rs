//! Converts the updates that earlier releases have signed.

use super::{ManifestUpdate, VerifiedUpdate};
use nexbridge_migration::manifest::{layout, version_3};
use nexbridge_types::{FleetParameters, Member};

impl<P: Into<FleetParameters>, M: Into<Member>> From<layout::ManifestUpdate<P, M>>
    for VerifiedUpdate
{
    fn from(old: layout::ManifestUpdate<P, M>) -> Self {
        let update = ManifestUpdate {
            parameters: old.parameters.into(),
            members: old.members.into_iter().map(Into::into).collect(),
            removed_members: old.removed_members,
            added_links: old.added_links,
            removed_links: old.removed_links,
            ..Default::default()
        };
        Self::new(update, old.previous_digest)
    }
}

impl From<version_3::ManifestUpdate> for VerifiedUpdate {
    fn from(old: version_3::ManifestUpdate) -> Self {
        let mut verified = Self::from(old.start);
        if let Some(update) = &mut verified.body {
            update.record = old.record;
            update.removed_operator_keys = old.removed_operator_keys;
        }
        verified
    }
}
