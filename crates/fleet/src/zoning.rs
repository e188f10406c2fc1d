//! The zones of a manifest, and their changes. No I/O.

use anyhow::{Context, Result, ensure};
use nexbridge_types::zone::{ZoneId, ZoneTree, Zoning};
use nexbridge_types::{Manifest, NodeId};
use std::collections::BTreeMap;

/// With their earlier weights, so many members fit one update.
const MAX_ASSIGNMENT_COUNT: usize = 4_000;
/// So many fit beside `MAX_ZONE_COUNT` changed zones.
const MAX_COMBINED_ASSIGNMENT_COUNT: usize = 1_000;

/// Replaces all zones, and the innermost zone of some sites.
#[derive(Clone, Debug, PartialEq)]
pub struct ZoneChange {
    pub zones: ZoneTree,
    pub assignments: BTreeMap<NodeId, Option<ZoneId>>,
}

impl From<Zoning> for ZoneChange {
    fn from(zoning: Zoning) -> Self {
        let assignments = zoning.site_zones.into_iter();
        Self {
            zones: zoning.zones,
            assignments: assignments.map(|(id, zone)| (id, Some(zone))).collect(),
        }
    }
}

impl ZoneChange {
    /// Fails if the zones of the resulting manifest are invalid.
    pub fn apply_to_manifest(&self, manifest: &mut Manifest) -> Result<()> {
        for (&id, &zone_id) in &self.assignments {
            let index = (manifest.find_member_index(id))
                .with_context(|| format!("site {id} is not a member"))?;
            manifest.members[index].zone.id = zone_id;
        }
        manifest.zones = self.zones.clone();
        manifest.parameters.has_zones = !self.zones.is_empty();
        validate_zones(manifest)
    }

    /// Gives each zone the id that its name has in `old`, or else a new one.
    pub fn adopt_ids(self, old: &ZoneTree) -> Self {
        let (old_ids, mut new_ids) = (old.build_name_index(), old.allocate_id().0..);
        let ids = BTreeMap::from_iter(self.zones.iter().filter_map(|(id, zone)| {
            let old_id = old_ids.get(&zone.name.fold_case()).copied();
            Some((*id, old_id.or_else(|| new_ids.next().map(ZoneId))?))
        }));
        let convert_id = |id: Option<ZoneId>| id.map(|id| ids[&id]);
        let zones = self.zones.0.into_iter().map(|(id, mut zone)| {
            zone.parent = convert_id(zone.parent);
            (ids[&id], zone)
        });
        let assignments = self.assignments.into_iter();
        Self {
            zones: ZoneTree(zones.collect()),
            assignments: assignments
                .map(|(id, zone)| (id, convert_id(zone)))
                .collect(),
        }
    }

    /// Checks the change against `manifest`, and returns steps that each fit one update. It has none without an effect.
    pub fn split_into_revisions(mut self, manifest: &Manifest) -> Result<Vec<Self>> {
        let mut result = manifest.clone();
        self.apply_to_manifest(&mut result)?;
        if result == *manifest {
            return Ok(Vec::new());
        }
        (self.assignments).retain(|id, zone| {
            manifest
                .find_member(*id)
                .is_some_and(|old| old.zone.id != *zone)
        });
        if self.assignments.len() <= MAX_COMBINED_ASSIGNMENT_COUNT {
            return Ok(vec![self]);
        }
        // A zone stays until its last site has left.
        let mut all_zones = manifest.zones.clone();
        all_zones.extend(self.zones.iter());
        let build_step = |zones: &ZoneTree, assignments: &[_]| Self {
            zones: zones.clone(),
            assignments: assignments.iter().copied().collect(),
        };
        let assignments = Vec::from_iter(self.assignments);
        let first = (all_zones != manifest.zones).then(|| build_step(&all_zones, &[]));
        let last = (all_zones != self.zones).then(|| build_step(&self.zones, &[]));
        let batches = assignments.chunks(MAX_ASSIGNMENT_COUNT);
        let batches = batches.map(|batch| build_step(&all_zones, batch));
        all_zones
            .validate()
            .context("the old and the new zones must exist together")?;
        Ok(first.into_iter().chain(batches).chain(last).collect())
    }
}

/// Dates each change of `new` on which a site's share of its zones depends.
pub(crate) fn record_zone_changes(old: &Manifest, new: &mut Manifest) {
    for member in &mut new.members {
        let previous = old.find_member(member.id);
        let [before, after] = [previous, Some(&*member)]
            .map(|member| member.and_then(|member| Some((member.zone.id?, member.nameplate))));
        if before != after {
            member.zone.revision = new.parameters.revision;
        }
    }
}

pub(crate) fn validate_zones(manifest: &Manifest) -> Result<()> {
    manifest.zones.validate()?;
    ensure!(
        manifest.parameters.has_zones != manifest.zones.is_empty(),
        "the parameters do not match the zones"
    );
    for member in &manifest.members {
        let Some(zone_id) = member.zone.id else {
            continue;
        };
        let id = member.id;
        ensure!(!id.is_gateway(), "gateway {id} cannot be in a zone");
        ensure!(
            manifest.zones.contains_key(&zone_id),
            "the zone of site {id} does not exist; give that site another zone, or none"
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::change::Change;
    use crate::test_fleet::build_specification;
    use crate::update::{MAX_UPDATE_LENGTH, ManifestUpdate};
    use nexbridge_types::zone::{MAX_ZONE_COUNT, Zone};
    use nexbridge_types::{Nameplate, Power};

    fn build_change(prefix: &str, zone_count: u32, site_count: u32) -> ZoneChange {
        let zones = (0..zone_count).map(|id| {
            let zone = Zone {
                name: format!("{prefix}{id:047}").parse().unwrap(),
                parent: id.checked_sub(1).map(|id| ZoneId(id / 4)),
                limits: [Some(Power(1_000_000_000)); 2],
            };
            (ZoneId(id), zone)
        });
        ZoneChange {
            zones: ZoneTree(zones.collect()),
            assignments: (0..site_count)
                .map(|id| (NodeId(id), Some(ZoneId(id % zone_count))))
                .collect(),
        }
    }

    fn build_manifest(site_count: u32) -> Manifest {
        let fleet =
            build_specification(site_count, None).generate_fleet(|_| "127.0.0.1:1".parse().ok());
        fleet.unwrap().manifest
    }

    /// Passes the change through its update.
    fn apply_change(manifest: &mut Manifest, change: Change) {
        let update = ManifestUpdate::compute_difference(
            manifest,
            &change.derive_manifest(manifest).unwrap(),
        );
        assert!(postcard::to_stdvec(&update).unwrap().len() < MAX_UPDATE_LENGTH);
        update.apply_to_manifest(manifest);
    }

    #[test]
    fn largest_change_takes_several_updates_and_replaces_all_zones() {
        let mut manifest = build_manifest(5_000);
        for prefix in ["a", "b"] {
            let change =
                build_change(prefix, MAX_ZONE_COUNT as u32 / 2, 5_000).adopt_ids(&manifest.zones);
            for step in change.clone().split_into_revisions(&manifest).unwrap() {
                apply_change(&mut manifest, Change::SetZones(step));
            }
            assert_eq!(manifest.zones, change.zones);
            assert_eq!(change.split_into_revisions(&manifest).unwrap(), []);
        }
    }

    #[test]
    fn only_a_change_of_the_zone_or_of_the_ratings_in_one_is_dated() {
        let mut manifest = build_manifest(6);
        apply_change(&mut manifest, Change::SetZones(build_change("a", 1, 2)));
        let nameplate = Nameplate {
            max_charge: Power(1),
            ..manifest.members[0].nameplate
        };
        for id in [1, 2] {
            apply_change(&mut manifest, Change::SetRatings(NodeId(id), nameplate));
        }
        let revisions = [0, 1, 2].map(|index| manifest.members[index].zone.revision);
        assert_eq!(revisions, [2, 3, 0]);
    }

    #[test]
    fn zone_with_a_site_cannot_be_removed() {
        let mut manifest = build_manifest(6);
        apply_change(&mut manifest, Change::SetZones(build_change("a", 2, 2)));
        let error = build_change("a", 1, 0)
            .split_into_revisions(&manifest)
            .unwrap_err();
        assert!(error.to_string().contains("the zone of site 1"), "{error}");
    }
}
