//! A manifest's zones and their sites, in arrays that one pass can sum.

use crate::plan::get_ratings;
use nexbridge_types::limit::{Limit, LimitKind};
use nexbridge_types::zone::{Zone, ZoneId};
use nexbridge_types::{Manifest, NodeId, Power};
use std::collections::BTreeMap;

pub(crate) struct LayoutZone {
    pub id: ZoneId,
    pub zone: Zone,
    /// Lower than the zone's own index.
    pub parent_index: Option<usize>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct LayoutSite {
    pub id: NodeId,
    pub zone_index: usize,
    pub ratings: [Power; 2],
    /// Its `ZoneMembership::revision`.
    pub revision: u64,
}

#[derive(Default)]
pub(crate) struct Layout {
    /// Depth first.
    pub zones: Vec<LayoutZone>,
    /// Those that have a zone, sorted by id.
    pub sites: Vec<LayoutSite>,
    /// The highest `ZoneMembership::revision` of all members.
    pub revision: u64,
    indexes_by_name: BTreeMap<String, usize>,
}

impl Layout {
    pub fn new(manifest: &Manifest) -> Self {
        let ids = manifest.zones.list_depth_first();
        let indexes = BTreeMap::from_iter(ids.iter().copied().zip(0..));
        let zones = Vec::from_iter(ids.into_iter().map(|id| LayoutZone {
            id,
            zone: manifest.zones[&id],
            parent_index: manifest.zones[&id].parent.map(|parent| indexes[&parent]),
        }));
        let sites = manifest.members.iter().filter_map(|member| {
            Some(LayoutSite {
                id: member.id,
                zone_index: indexes[&member.zone.id?],
                ratings: get_ratings(member),
                revision: member.zone.revision,
            })
        });
        let revisions = manifest.members.iter().map(|member| member.zone.revision);
        Self {
            indexes_by_name: (zones.iter().map(|zone| zone.zone.name.fold_case()).zip(0..))
                .collect(),
            zones,
            sites: sites.collect(),
            revision: revisions.max().unwrap_or(0),
        }
    }

    /// Returns the indexes of the zone and of the direction that `limit` bounds.
    pub fn find_limited_zone(&self, limit: &Limit) -> Option<(usize, usize)> {
        let LimitKind::Zone(name, direction) = limit.kind else {
            return None;
        };
        Some((
            *self.indexes_by_name.get(&name.fold_case())?,
            direction as usize,
        ))
    }

    /// Returns each zone's lowest limits among the manifest's and `operator_limits`.
    pub fn compute_limits(&self, operator_limits: &[Limit]) -> Vec<[Option<Power>; 2]> {
        let mut limits = Vec::from_iter(self.zones.iter().map(|zone| zone.zone.limits));
        for limit in operator_limits {
            if let Some((index, direction)) = self.find_limited_zone(limit) {
                let lowest = &mut limits[index][direction];
                *lowest = lowest.iter().copied().chain([limit.power]).min();
            }
        }
        limits
    }

    /// Sums a value of each site, by its index, in its innermost zone.
    pub fn sum_direct_sites(&self, get_value: impl Fn(usize) -> i64) -> Vec<i64> {
        let mut sums = vec![0; self.zones.len()];
        for (index, site) in self.sites.iter().enumerate() {
            sums[site.zone_index] += get_value(index);
        }
        sums
    }

    /// The same in every zone that contains the site.
    pub fn sum_sites(&self, get_value: impl Fn(usize) -> i64) -> Vec<i64> {
        let mut sums = self.sum_direct_sites(get_value);
        for (index, zone) in self.zones.iter().enumerate().rev() {
            if let Some(parent_index) = zone.parent_index {
                sums[parent_index] += sums[index];
            }
        }
        sums
    }

    /// Combines the value of each zone with those of its ancestors.
    pub fn fold_paths<T: Copy>(&self, mut values: Vec<T>, combine: impl Fn(T, T) -> T) -> Vec<T> {
        for (index, zone) in self.zones.iter().enumerate() {
            if let Some(parent_index) = zone.parent_index {
                values[index] = combine(values[parent_index], values[index]);
            }
        }
        values
    }
}
