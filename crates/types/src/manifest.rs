//! The signed description of a fleet, and the constant-size excerpt that one node needs.

use crate::inlets::Inlets;
use crate::keys::SignerKey;
use crate::signed::Signable;
use crate::zone::{ZoneMembership, ZoneTree};
use crate::{
    Energy, FleetTime, GatewaySet, Level, Nameplate, NodeId, Power, PublicKeys, SUPPORTED_LEVELS,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU32;
use std::ops::RangeInclusive;
use std::time::Duration;

/// Links of one node, gateway links included.
pub const MAX_LINK_COUNT: usize = 64;

/// Where the summed offer curve of a lease comes from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Finish {
    /// Move all mass to the epoch's initiator. The totals are exact.
    #[default]
    Gather,
    /// Lease the initiator's estimate from ratio consensus while its error is small, and the gathered curve
    /// otherwise. It is not the default, because it sends three times as much and is no faster. Use it if dispatch
    /// is to run on ratio consensus. See `journal/ratio-under-churn.md`.
    Diffuse,
}

/// The default is not a valid fleet. Tests use it for the fields that they do not depend on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FleetParameters {
    pub fleet_id: [u8; 16],
    /// Increases with every change of the manifest.
    pub revision: u64,
    /// Signs manifests.
    pub authority_key: SignerKey,
    /// Sign setpoints and prices.
    pub operator_keys: Vec<SignerKey>,
    pub gateways: GatewaySet,
    /// The signing keys of `gateways`, by ascending index. Empty in a version 1 manifest.
    pub gateway_keys: Vec<SignerKey>,
    /// Gateways whose answer a starting gateway does not wait for.
    pub waived_gateways: GatewaySet,
    /// Increases when the gateways' log is rebuilt after the loss of a majority of their disks.
    pub log_generation: u32,
    pub site_count: u32,
    pub total_capacity: Energy,
    /// Sum over sites of the larger of the two power limits.
    pub total_rating: Power,
    /// The longest shortest path between two sites without gateway links, in hops. It is an estimate,
    /// from half the true value up to it.
    pub site_diameter: u32,
    /// Start of settlement interval 0. No energy is settled before it.
    pub settlement_origin: FleetTime,
    pub settlement_interval_s: u32,
    /// Length of a settlement period. `None` is a calendar month in UTC.
    pub period_interval_count: Option<NonZeroU32>,
    /// The newest revision that ends a period. See [`Manifest::has_period_end`].
    pub period_end_revision: u64,
    /// Price of net energy in millionths of the currency unit per kWh, until the operator publishes one.
    pub tariff_micros_per_kwh: i64,
    /// The same for each kWh charged or discharged.
    pub throughput_price_micros_per_kwh: i64,
    pub finish: Finish,
    /// Period of the dispatch epochs. A shorter one recovers sooner and costs more CPU and traffic.
    pub epoch_period_ms: u32,
    /// It only rises. A node whose release does not support it is *outdated*.
    pub protocol_level: Level,
    pub inlets: Inlets,
    /// The gateways that have an address. Empty in a revision that release 0.3.0 or an earlier one has signed.
    pub gateway_members: Vec<Member>,
    /// Whether the manifest has any zone.
    pub has_zones: bool,
}

pub const DEFAULT_EPOCH_PERIOD_MS: u32 = 500;
/// Bound of the magnitude of every price: a million currency units per kWh.
pub const MAX_PRICE_MICROS_PER_KWH: i64 = 1_000_000_000_000;

impl FleetParameters {
    /// Whether this release lacks the fleet's protocol level.
    pub fn is_release_outdated(&self) -> bool {
        self.protocol_level > SUPPORTED_LEVELS.highest
    }

    /// Returns the reason if this release is outdated.
    pub fn describe_outdated_release(&self) -> Option<String> {
        self.is_release_outdated().then(|| format!(
            "the fleet has protocol level {}, but this release supports only up to level {}; install a newer release",
            self.protocol_level, SUPPORTED_LEVELS.highest
        ))
    }

    /// Returns the level that this release states in what it initiates.
    pub fn get_active_level(&self) -> Level {
        (self.protocol_level).clamp(SUPPORTED_LEVELS.lowest, SUPPORTED_LEVELS.highest)
    }

    pub fn get_epoch_period(&self) -> Duration {
        Duration::from_millis(self.epoch_period_ms.into())
    }

    pub fn get_gateway_key(&self, index: u8) -> Option<SignerKey> {
        let position = self
            .gateways
            .iterate_indexes()
            .position(|other| other == index)?;
        self.gateway_keys.get(position).copied()
    }
}

/// A revision that changed a site's settlement weight.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WeightChange {
    pub revision: u64,
    /// Zero in the revision that added the member, which may be a gateway.
    pub previous_weight_kwh: u64,
}

/// The IP versions with which a node can send.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum IpVersions {
    Ipv4,
    Ipv6,
    Both,
}

impl IpVersions {
    pub fn from_address(address: IpAddr) -> Self {
        if address.to_canonical().is_ipv4() {
            Self::Ipv4
        } else {
            Self::Ipv6
        }
    }

    pub fn supports_address(self, address: IpAddr) -> bool {
        self == Self::Both || self == Self::from_address(address)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub id: NodeId,
    pub keys: PublicKeys,
    /// The UDP address at which peers reach the node, or `None` if it only connects outward.
    pub address: Option<SocketAddr>,
    /// It had the IP address of `address` when the entry was signed. Peers follow its records of that IP version.
    pub host_name: Option<Box<str>>,
    /// `None` is the version of `address`, or without one, that of most members' addresses.
    pub ip_versions: Option<IpVersions>,
    /// All zero for a gateway.
    pub nameplate: Nameplate,
    /// The maxima over the earlier revisions, unless they equal `nameplate`.
    pub earlier_nameplate: Option<Nameplate>,
    /// The site has no power ratings, and keeps its links only to file its last receipt.
    pub is_retiring: bool,
    /// Oldest first.
    pub weight_changes: Vec<WeightChange>,
    pub zone: ZoneMembership,
}

impl Member {
    /// Returns `None` for a node that has no address and states no versions.
    pub fn find_ip_versions(&self) -> Option<IpVersions> {
        (self.ip_versions).or(self
            .address
            .map(|address| IpVersions::from_address(address.ip())))
    }

    pub fn new(
        id: NodeId,
        keys: PublicKeys,
        address: Option<SocketAddr>,
        nameplate: Nameplate,
    ) -> Self {
        Self {
            id,
            keys,
            address,
            host_name: None,
            ip_versions: None,
            nameplate,
            earlier_nameplate: None,
            is_retiring: false,
            weight_changes: Vec::new(),
            zone: ZoneMembership::default(),
        }
    }

    /// Returns the highest figures that the member has ever had. A revision lowers what a site may be
    /// commanded, but not what its meter can read or what it has offered in earlier epochs.
    pub fn compute_peak_nameplate(&self) -> Nameplate {
        let earlier = self.earlier_nameplate.unwrap_or(self.nameplate);
        Nameplate {
            capacity: self.nameplate.capacity.max(earlier.capacity),
            max_charge: self.nameplate.max_charge.max(earlier.max_charge),
            max_discharge: self.nameplate.max_discharge.max(earlier.max_discharge),
        }
    }

    /// Returns the revision that added the member, or 1 if that had format version 1.
    pub fn get_first_revision(&self) -> u64 {
        let joining = self
            .weight_changes
            .first()
            .filter(|change| change.previous_weight_kwh == 0);
        joining.map_or(1, |change| change.revision)
    }

    /// Returns the capacity in whole kWh, rounded up, that was enrolled in `revision`. The result is
    /// final only if this entry is from `revision` or a later one.
    pub fn get_weight_kwh(&self, revision: u64) -> u64 {
        match self
            .weight_changes
            .iter()
            .find(|change| change.revision > revision)
        {
            Some(change) => change.previous_weight_kwh,
            None if self.is_retiring => 0,
            None => self.nameplate.capacity.0.unsigned_abs().div_ceil(1000),
        }
    }
}

/// A member as it was before it was retired or its key or nameplate changed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormerMember {
    pub member: Member,
    /// The last revision that lists `member`.
    pub last_revision: u64,
}

/// What settlement must know of the change that made a revision.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RevisionKind {
    Other,
    PeriodEnd,
    LogRebuild,
    /// The preceding revision has format version 1.
    Upgrade,
    /// It removes a site whose final receipt the gateways have acknowledged.
    CompletedRetirement,
    /// It changes nothing. The gateways lacked the revisions from `first_revision` on until its time.
    Publication {
        first_revision: u64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RevisionRecord {
    pub revision: u64,
    /// When the authority signed it. It changes no weight or period of an interval that had ended by then.
    pub time: FleetTime,
    pub kind: RevisionKind,
}

/// The whole fleet. Gateways, auditors and tools read it; sites do not.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub parameters: FleetParameters,
    /// Sites and gateways, sorted by id.
    pub members: Vec<Member>,
    /// Undirected links, gateway links included, each with the lower id first.
    pub links: Vec<(NodeId, NodeId)>,
    /// Oldest first. Entries are never removed, so old records stay verifiable.
    pub former_members: Vec<FormerMember>,
    /// Consecutive, and oldest first. The first revision and those of format versions 1 and 2 have none.
    pub revisions: Vec<RevisionRecord>,
    pub zones: ZoneTree,
}

/// One node's excerpt of the manifest. Its size does not depend on the size of the fleet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeManifest {
    pub parameters: FleetParameters,
    pub member: Member,
    /// Sorted by id.
    pub neighbors: Vec<Member>,
}

impl NodeManifest {
    /// Whether both list the same neighbors with the same keys, in the same order.
    pub fn has_same_links(&self, other: &Self) -> bool {
        let get_identity = |member: &Member| (member.id, member.keys);
        (self.neighbors.iter().map(get_identity)).eq(other.neighbors.iter().map(get_identity))
    }
}

impl Signable for Manifest {
    const DOMAIN: &'static str = "nexbridge manifest v4\0";
}

impl Signable for NodeManifest {
    const DOMAIN: &'static str = "nexbridge node manifest v3\0";
}

impl Manifest {
    pub fn find_member_index(&self, id: NodeId) -> Option<usize> {
        // Most fleets number their sites from 0 or 1, and a search of a large one misses the cache at every step.
        let is_match = |index: &usize| {
            self.members
                .get(*index)
                .is_some_and(|member| member.id == id)
        };
        if let Some(index) = [id.0, id.0.wrapping_sub(1)]
            .map(|index| index as usize)
            .into_iter()
            .find(is_match)
        {
            return Some(index);
        }
        self.members
            .binary_search_by_key(&id, |member| member.id)
            .ok()
    }

    pub fn find_member(&self, id: NodeId) -> Option<&Member> {
        self.find_member_index(id).map(|index| &self.members[index])
    }

    /// Returns the newest revision that was signed before `time`. One without a record counts as such.
    pub fn find_revision_before(&self, time: FleetTime) -> u64 {
        match self.revisions.iter().rfind(|record| record.time < time) {
            Some(record) => record.revision,
            None => self.get_last_undated_revision(),
        }
    }

    pub fn get_last_undated_revision(&self) -> u64 {
        (self.revisions.first()).map_or(self.parameters.revision, |first| first.revision - 1)
    }

    fn find_revision_record(&self, revision: u64) -> Option<&RevisionRecord> {
        let index = (self.revisions).binary_search_by_key(&revision, |record| record.revision);
        Some(&self.revisions[index.ok()?])
    }

    pub fn find_revision_time(&self, revision: u64) -> Option<FleetTime> {
        Some(self.find_revision_record(revision)?.time)
    }

    /// Returns when `revision` reached the gateways, as far as the authority has recorded that.
    pub fn find_publication_time(&self, revision: u64) -> Option<FleetTime> {
        let publication = self.revisions.iter().rfind(|record| {
            matches!(record.kind, RevisionKind::Publication { first_revision }
                if (first_revision..record.revision).contains(&revision))
        });
        (publication.map(|record| record.time)).or_else(|| self.find_revision_time(revision))
    }

    /// Yields each removed site with the revision of its removal, unless that records a final receipt.
    pub fn iterate_forced_removals(&self) -> impl Iterator<Item = (NodeId, u64)> {
        let last_entries = BTreeMap::from_iter(
            (self.former_members.iter()).map(|former| (former.member.id, former.last_revision + 1)),
        );
        last_entries.into_iter().filter(|&(id, revision)| {
            !id.is_gateway()
                && self.find_member(id).is_none()
                && (self.find_revision_record(revision))
                    .is_none_or(|record| record.kind != RevisionKind::CompletedRetirement)
        })
    }

    pub fn find_newest_revision(&self, kind: RevisionKind) -> Option<u64> {
        let record = self.revisions.iter().rfind(|record| record.kind == kind)?;
        Some(record.revision)
    }

    /// Returns the revision that has begun the log's `generation`. Release 0.2.0 has recorded none.
    pub fn find_rebuild_revision(&self, generation: u32) -> Option<u64> {
        let later_count = self.parameters.log_generation.checked_sub(generation)?;
        let mut records =
            (self.revisions.iter()).filter(|record| record.kind == RevisionKind::LogRebuild);
        Some(records.nth_back(later_count as usize)?.revision)
    }

    /// Whether any of `revisions` ends the period in which it was signed.
    pub fn has_period_end(&self, revisions: RangeInclusive<u64>) -> bool {
        let is_end = |record: &RevisionRecord| {
            record.kind == RevisionKind::PeriodEnd && revisions.contains(&record.revision)
        };
        revisions.contains(&self.parameters.period_end_revision)
            || self.revisions.iter().any(is_end)
    }

    /// Returns the weight of `id` in `revision`, which must not be later than this manifest's.
    pub fn get_weight_kwh(&self, id: NodeId, revision: u64) -> u64 {
        let find_retired = || {
            let former = self
                .former_members
                .iter()
                .rfind(|former| former.member.id == id)?;
            (revision <= former.last_revision).then_some(&former.member)
        };
        let member = self.find_member(id).or_else(find_retired);
        member.map_or(0, |member| member.get_weight_kwh(revision))
    }

    /// Returns the sum of [`Self::get_weight_kwh`] over all current and former members.
    pub fn sum_weights_kwh(&self, revision: u64) -> u64 {
        let mut weights = BTreeMap::new();
        for FormerMember {
            member,
            last_revision,
        } in &self.former_members
        {
            let is_listed = revision <= *last_revision;
            weights.insert(
                member.id,
                u64::from(is_listed) * member.get_weight_kwh(revision),
            );
        }
        let retired = weights
            .into_iter()
            .filter(|(id, _)| self.find_member(*id).is_none());
        let current = self
            .members
            .iter()
            .map(|member| member.get_weight_kwh(revision));
        retired.map(|(_, weight)| weight).chain(current).sum()
    }

    /// Returns every signing key that `id` has had in this fleet, newest first.
    pub fn list_signing_keys(&self, id: NodeId) -> impl Iterator<Item = SignerKey> {
        let former = (self.former_members.iter().rev()).map(|former| &former.member);
        (self.find_member(id).into_iter())
            .chain(former.filter(move |member| member.id == id))
            .map(|member| member.keys.signing)
    }

    /// Returns the excerpt of `id`, or `None` if it is not a member. Scans all links.
    pub fn build_node_manifest(&self, id: NodeId) -> Option<NodeManifest> {
        let mut neighbors: Vec<_> = (self.links.iter())
            .filter(|&&(a, b)| a == id || b == id)
            .filter_map(|&(a, b)| self.find_member(if a == id { b } else { a }).cloned())
            .collect();
        neighbors.sort_by_key(|neighbor| neighbor.id);
        Some(NodeManifest {
            parameters: self.parameters.clone(),
            member: self.find_member(id)?.clone(),
            neighbors,
        })
    }

    /// Returns every member's excerpt, in the order of `members`.
    ///
    /// # Panics
    /// If a link names an id that is not a member.
    pub fn build_node_manifests(&self) -> Vec<NodeManifest> {
        let mut excerpts: Vec<_> = (self.members.iter())
            .map(|member| NodeManifest {
                parameters: self.parameters.clone(),
                member: member.clone(),
                neighbors: Vec::new(),
            })
            .collect();
        for &(a, b) in &self.links {
            let [a, b] =
                [a, b].map(|id| self.find_member_index(id).expect("links name members only"));
            excerpts[a].neighbors.push(self.members[b].clone());
            excerpts[b].neighbors.push(self.members[a].clone());
        }
        for excerpt in &mut excerpts {
            excerpt.neighbors.sort_by_key(|neighbor| neighbor.id);
        }
        excerpts
    }
}
