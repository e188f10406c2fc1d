//! The sites by the release that they run.

use super::FleetView;
use nexbridge_api::releases::{Release, ReleaseGroup, ReleaseList};
use nexbridge_membership::SoftwareVersion;
use nexbridge_types::SUPPORTED_LEVELS;
use std::collections::BTreeMap;

impl FleetView {
    pub fn build_release_list(&self) -> ReleaseList {
        let mut site_ids = BTreeMap::<_, Vec<u32>>::new();
        for (site_id, release) in &self.roster.releases {
            site_ids.entry(*release).or_default().push(*site_id);
        }
        let groups = site_ids
            .into_iter()
            .map(|((version, levels), site_ids)| ReleaseGroup {
                release: Release::new(version.to_string(), levels),
                site_ids,
            });
        ReleaseList {
            gateway_release: Release::new(
                SoftwareVersion::get_current().to_string(),
                SUPPORTED_LEVELS,
            ),
            groups: groups.collect(),
        }
    }
}
