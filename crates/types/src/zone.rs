//! The tree of zones, each of which bounds the net power of its sites.

use crate::{GatewaySet, Instant, MeshTime, NodeId, Power};
use arrayvec::ArrayString;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

/// All zones then fit one manifest update.
pub const MAX_ZONE_COUNT: usize = 10_000;
/// The most zones that contain one site.
pub const MAX_ZONE_DEPTH: usize = 32;
/// A site uses only as much of its envelope as its revert timer and its ramp give up this long after its last write.
pub const MAX_STOP_TIME: Duration = Duration::from_secs(40);
/// No envelope passes to other sites this soon after a node has had a plan in force that does not exclude its site. A
/// plan reaches that node within the spread time, and the others then wait for a lease, a margin and the stop time.
pub const MAX_SYNC_AGE: Duration = Duration::from_secs(5);
/// The zones whose powers one epoch sums.
pub const QUERIED_ZONE_COUNT: usize = 5;
const MAX_NAME_LENGTH: usize = 48;
const NAME_PUNCTUATION: &str = " ._-/";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ZoneId(pub u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct ZoneName(ArrayString<MAX_NAME_LENGTH>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ZoneNameError {
    #[error("a zone's name has at most {MAX_NAME_LENGTH} bytes")]
    TooLong,
    #[error(
        "a zone's name starts with a letter or a digit, and has only those, spaces and the characters . _ - /; an accent must be composed with its letter (Unicode NFC)"
    )]
    InvalidCharacter,
    #[error("the name `fleet` stands for the whole fleet, so no zone can have it")]
    Reserved,
}

impl FromStr for ZoneName {
    type Err = ZoneNameError;

    fn from_str(text: &str) -> Result<Self, ZoneNameError> {
        let is_allowed =
            |character: char| character.is_alphanumeric() || NAME_PUNCTUATION.contains(character);
        if !text.starts_with(char::is_alphanumeric) || !text.chars().all(is_allowed) {
            return Err(ZoneNameError::InvalidCharacter);
        }
        if text.eq_ignore_ascii_case("fleet") {
            return Err(ZoneNameError::Reserved);
        }
        (ArrayString::from(text).map(Self)).map_err(|_| ZoneNameError::TooLong)
    }
}

impl TryFrom<String> for ZoneName {
    type Error = ZoneNameError;

    fn try_from(text: String) -> Result<Self, ZoneNameError> {
        text.parse()
    }
}

impl ZoneName {
    /// Names that differ only in their letter case denote one zone.
    pub fn fold_case(&self) -> String {
        self.0.to_lowercase()
    }
}

impl fmt::Display for ZoneName {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.pad(&self.0)
    }
}

/// A direction of a zone's net power. It indexes the pairs of values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Direction {
    /// The zone's batteries discharge.
    Export,
    Import,
}

impl Direction {
    pub const ALL: [Self; 2] = [Self::Export, Self::Import];
}

impl fmt::Display for Direction {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.pad(["export", "import"][*self as usize])
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Zone {
    pub name: ZoneName,
    pub parent: Option<ZoneId>,
    /// Magnitudes, by [`Direction`]. `None` is unlimited.
    pub limits: [Option<Power>; 2],
}

/// A site's zone, as the manifest records it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ZoneMembership {
    /// The innermost zone.
    pub id: Option<ZoneId>,
    /// The newest revision that has changed `id`, or the ratings of a site in a zone. Zero if none has.
    pub revision: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ZoneTreeError {
    #[error("there are {0} zones, expected at most {MAX_ZONE_COUNT}")]
    TooManyZones(usize),
    #[error("two zones have the name `{0}`")]
    DuplicateName(String),
    #[error("the parent of the zone `{0}` does not exist")]
    UnknownParent(ZoneName),
    #[error("the parents of the zone `{0}` form a cycle, or more than {MAX_ZONE_DEPTH} levels")]
    TooDeep(ZoneName),
    #[error("a limit of the zone `{0}` is negative")]
    NegativeLimit(ZoneName),
}

#[derive(
    Clone,
    Debug,
    Default,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    derive_more::Deref,
    derive_more::DerefMut,
)]
pub struct ZoneTree(pub BTreeMap<ZoneId, Zone>);

impl ZoneTree {
    /// Iterates over the zone `id` and its ancestors, innermost first.
    pub fn iterate_path(&self, id: Option<ZoneId>) -> impl Iterator<Item = (ZoneId, &Zone)> {
        let find_zone = |id: Option<ZoneId>| Some((id?, self.get(&id?)?));
        std::iter::successors(find_zone(id), move |(_, zone)| find_zone(zone.parent))
    }

    pub fn find_id(&self, name: ZoneName) -> Option<ZoneId> {
        let folded_name = name.fold_case();
        (self.iter()).find_map(|(id, zone)| (zone.name.fold_case() == folded_name).then_some(*id))
    }

    /// Maps each [`ZoneName::fold_case`] to its zone.
    pub fn build_name_index(&self) -> BTreeMap<String, ZoneId> {
        (self.iter().map(|(id, zone)| (zone.name.fold_case(), *id))).collect()
    }

    /// Returns an id above all others.
    pub fn allocate_id(&self) -> ZoneId {
        ZoneId(self.last_key_value().map_or(0, |(id, _)| id.0 + 1))
    }

    /// Returns the zones of a valid tree, each directly followed by its descendants.
    pub fn list_depth_first(&self) -> Vec<ZoneId> {
        let mut ids = Vec::from_iter(self.keys().copied());
        ids.sort_by_cached_key(|id| {
            let mut path = Vec::from_iter(self.iterate_path(Some(*id)).map(|(id, _)| id));
            path.reverse();
            path
        });
        ids
    }

    pub fn validate(&self) -> Result<(), ZoneTreeError> {
        if self.len() > MAX_ZONE_COUNT {
            return Err(ZoneTreeError::TooManyZones(self.len()));
        }
        let mut names = BTreeSet::new();
        for (id, zone) in self.iter() {
            if !names.insert(zone.name.fold_case()) {
                return Err(ZoneTreeError::DuplicateName(zone.name.to_string()));
            }
            if zone.parent.is_some_and(|id| !self.contains_key(&id)) {
                return Err(ZoneTreeError::UnknownParent(zone.name));
            }
            if self.iterate_path(Some(*id)).nth(MAX_ZONE_DEPTH).is_some() {
                return Err(ZoneTreeError::TooDeep(zone.name));
            }
            if zone.limits.iter().flatten().any(|limit| limit.0 < 0) {
                return Err(ZoneTreeError::NegativeLimit(zone.name));
            }
        }
        Ok(())
    }
}

/// The zones of a fleet, and the innermost one of each site that has any.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Zoning {
    pub zones: ZoneTree,
    pub site_zones: BTreeMap<NodeId, ZoneId>,
}

/// What one plan of the gateways gives a site.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ZoneGrant {
    /// That of the plan.
    pub version: u64,
    /// The magnitudes within which its power must stay, by [`Direction`]. `None` for a site without a zone.
    pub envelope: Option<[Power; 2]>,
    /// The zones that contain the site.
    pub path: Vec<ZoneId>,
}

/// What a gateway is to announce about the zones.
#[derive(Clone, Debug, Default)]
pub struct ZoneSchedule {
    /// The newest plan that has had time to reach the sites.
    pub required_version: u64,
    /// Until then no other gateway can have issued a plan that conflicts with those that this one knows.
    pub valid_until: Instant,
    /// Whether this process has known the plan in force at some time.
    pub is_synced: bool,
    /// The zones whose powers show no site's, sorted.
    pub reported_ids: Arc<[ZoneId]>,
    /// In a total with fewer sites, the power of such a zone may show a site's.
    pub min_site_count: u32,
}

/// What a gateway's announcement states about the zones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ZoneQuery {
    /// A site whose newest plan is older delivers nothing.
    pub required_version: u64,
    /// If true, no site delivers.
    pub is_suspended: bool,
    /// The zones whose powers the epoch sums.
    pub zone_ids: [Option<ZoneId>; QUERIED_ZONE_COUNT],
}

/// The announcement of an epoch in a fleet with zones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ZoneEpoch {
    pub time: MeshTime,
    pub query: ZoneQuery,
}

/// What an epoch has summed about the zones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ZoneSums {
    /// The metered powers of the query's `zone_ids`. `None` if the initiator has withheld them.
    pub powers: Option<[Power; QUERIED_ZONE_COUNT]>,
    /// Only for a query that `is_suspended`: the nodes whose processes have known the plan in force at some time.
    pub synced_site_count: u32,
    pub synced_gateways: GatewaySet,
    /// Only for such a query: the sites that have known it at most [`MAX_SYNC_AGE`] ago.
    pub recent_site_count: u32,
    /// Only for such a query: the sites whose batteries are idle, or that have no zone.
    pub idle_site_count: u32,
    /// The unbalanced sites whose envelope toward the mean is below their rating.
    pub restricted_site_count: u32,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_tree(parents: &[Option<u32>]) -> ZoneTree {
        let zones = (0..).zip(parents).map(|(id, parent)| {
            let zone = Zone {
                name: format!("z{id}").parse().unwrap(),
                parent: parent.map(ZoneId),
                limits: [None; 2],
            };
            (ZoneId(id), zone)
        });
        ZoneTree(zones.collect())
    }

    #[test]
    fn name_cannot_be_a_formula_markup_or_the_fleet() {
        for text in ["Süd 2", "110kV/north-1.a_b"] {
            assert_eq!(text.parse::<ZoneName>().unwrap().to_string(), text);
        }
        for text in ["", "=1+1", "-a", "a<b", "a\"", "Fleet", &"a".repeat(49)] {
            assert!(text.parse::<ZoneName>().is_err(), "{text}");
        }
    }

    #[test]
    fn tree_with_a_cycle_or_an_unknown_parent_is_invalid() {
        let name = "z0".parse().unwrap();
        for (parents, expected) in [
            (&[Some(1), None][..], Ok(())),
            (&[Some(1), Some(0)], Err(ZoneTreeError::TooDeep(name))),
            (&[Some(7)], Err(ZoneTreeError::UnknownParent(name))),
        ] {
            assert_eq!(build_tree(parents).validate(), expected);
        }
    }

    #[test]
    fn descendants_follow_their_zone() {
        let tree = build_tree(&[Some(3), None, Some(1), None, Some(2)]);
        assert_eq!(tree.list_depth_first(), [1, 2, 4, 3, 0].map(ZoneId));
    }
}
