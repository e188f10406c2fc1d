//! Which revisions of the manifest the log may name. A gateway without a named one stops applying it.

use nexbridge_types::FleetParameters;
use std::collections::BTreeMap;

#[derive(Default)]
pub(super) struct Revisions {
    /// `None` if every revision of this gateway is published.
    pub published: Option<u64>,
    /// By the index of each other gateway.
    pub announced: BTreeMap<u8, u64>,
}

impl Revisions {
    /// Returns the newest revision that is published, or installed at a majority of the gateways.
    pub fn find_shared_revision(&self, parameters: &FleetParameters, own_index: u8) -> u64 {
        let get_revision = |index| {
            if index == own_index {
                parameters.revision
            } else {
                self.announced.get(&index).copied().unwrap_or(0)
            }
        };
        let mut revisions = Vec::from_iter(parameters.gateways.iterate_indexes().map(get_revision));
        revisions.sort_unstable();
        let installed = revisions[(revisions.len() - 1) / 2];
        self.published
            .unwrap_or(u64::MAX)
            .max(installed)
            .min(parameters.revision)
    }
}
