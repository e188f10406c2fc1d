//! The public keys that an auditor trusts: those of a manifest.

use nexbridge_fleet::update::ManifestUpdate;
use nexbridge_settlement::{
    Adjustment, Certified, FleetId, GatewayKeys, Header, Interval, Limits, Schedule,
};
use nexbridge_types::keys::SignerKey;
use nexbridge_types::signed::Signable;
use nexbridge_types::{FleetParameters, Manifest, Member, Nameplate, NodeId, NodeManifest, Signed};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

pub struct FleetKeys {
    pub fleet_id: FleetId,
    pub schedule: Schedule,
    pub(crate) authority_key: SignerKey,
    /// The highest ratings that each member has had.
    nameplates: BTreeMap<NodeId, Nameplate>,
    /// Every key that each site and gateway has had.
    pub keys: BTreeMap<NodeId, Vec<SignerKey>>,
    pub(crate) removed_sites: BTreeSet<NodeId>,
    /// They were removed, and the manifest does not record that they filed a final receipt.
    pub(crate) forcibly_removed_sites: BTreeSet<NodeId>,
    /// The intervals in which each site can have filed receipts, as far as the manifest dates that.
    membership_intervals: BTreeMap<NodeId, RangeInclusive<Interval>>,
    gateway_history: Vec<GatewayKeys>,
}

fn compute_membership_intervals(manifest: &Manifest, member: &Member) -> RangeInclusive<Interval> {
    let schedule = Schedule::new(&manifest.parameters);
    let find_interval =
        |revision| Some(schedule.get_interval(manifest.find_publication_time(revision)?));
    let is_removed = manifest.find_member(member.id).is_none();
    let last_entry = (manifest.former_members.iter())
        .rfind(|former| is_removed && former.member.id == member.id);
    // No receipt covers the interval of the removal, which has not ended by then.
    let removal_interval = last_entry.and_then(|former| find_interval(former.last_revision + 1));
    find_interval(member.get_first_revision()).unwrap_or(0)
        ..=removal_interval.map_or(Interval::MAX, |interval| interval.saturating_sub(1))
}

fn raise_nameplate(nameplates: &mut BTreeMap<NodeId, Nameplate>, member: &Member) {
    let (known, peak) = (
        nameplates.entry(member.id).or_default(),
        member.compute_peak_nameplate(),
    );
    known.capacity = known.capacity.max(peak.capacity);
    known.max_charge = known.max_charge.max(peak.max_charge);
    known.max_discharge = known.max_discharge.max(peak.max_discharge);
}

impl FleetKeys {
    pub fn from_manifest(manifest: &Manifest) -> Self {
        let former = manifest.former_members.iter().map(|former| &former.member);
        Self {
            removed_sites: (former.clone().map(|member| member.id))
                .filter(|id| manifest.find_member(*id).is_none())
                .collect(),
            forcibly_removed_sites: manifest
                .iterate_forced_removals()
                .map(|(id, _)| id)
                .collect(),
            membership_intervals: (manifest.members.iter().chain(former.clone()))
                .map(|member| (member.id, compute_membership_intervals(manifest, member)))
                .collect(),
            gateway_history: GatewayKeys::list_history(manifest),
            ..Self::new(&manifest.parameters, manifest.members.iter().chain(former))
        }
    }

    /// A node manifest has only the current keys of its site, its neighbors and the gateways.
    pub fn from_node_manifest(manifest: &NodeManifest) -> Self {
        let members = manifest.neighbors.iter().chain([&manifest.member]);
        Self::new(&manifest.parameters, members)
    }

    /// Also trusts the keys that `update` lists. The caller has verified the authority's signature.
    pub fn add_update(&mut self, update: &ManifestUpdate) {
        if update.parameters.fleet_id != self.fleet_id {
            return;
        }
        for member in &update.members {
            let keys = self.keys.entry(member.id).or_default();
            if !keys.contains(&member.keys.signing) {
                keys.push(member.keys.signing);
            }
            raise_nameplate(&mut self.nameplates, member);
        }
        let gateway_keys = GatewayKeys::new(&update.parameters);
        if !gateway_keys.0.is_empty() && !self.gateway_history.contains(&gateway_keys) {
            self.gateway_history.push(gateway_keys);
        }
    }

    fn new<'a>(parameters: &FleetParameters, members: impl Iterator<Item = &'a Member>) -> Self {
        let (mut keys, mut nameplates) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
        for member in members {
            raise_nameplate(&mut nameplates, member);
            keys.entry(member.id).or_default().push(member.keys.signing);
        }
        Self {
            fleet_id: parameters.fleet_id,
            schedule: Schedule::new(parameters),
            authority_key: parameters.authority_key,
            nameplates,
            keys,
            removed_sites: BTreeSet::new(),
            forcibly_removed_sites: BTreeSet::new(),
            membership_intervals: BTreeMap::new(),
            gateway_history: vec![GatewayKeys::new(parameters)],
        }
    }

    /// Whether `site` was added after `intervals` or removed before them.
    pub fn is_outside_membership(
        &self,
        site: NodeId,
        intervals: &RangeInclusive<Interval>,
    ) -> bool {
        (self.membership_intervals.get(&site))
            .is_some_and(|own| own.start() > intervals.end() || own.end() < intervals.start())
    }

    pub(crate) fn is_within_rating(&self, site: NodeId, adjustment: &Adjustment) -> bool {
        (self.nameplates.get(&site)).is_some_and(|nameplate| {
            adjustment.is_within_rating(self.schedule, Limits::new(nameplate))
        })
    }

    /// Returns the energy up to which an approved adjustment may raise one interval of `site`.
    pub(crate) fn compute_max_interval_wh(&self, site: NodeId) -> i64 {
        self.nameplates.get(&site).map_or(0, |nameplate| {
            Adjustment::compute_max_energy_wh(&(0..1), self.schedule, Limits::new(nameplate))
        })
    }

    pub fn get_keys(&self, id: NodeId) -> &[SignerKey] {
        self.keys.get(&id).map_or(&[], Vec::as_slice)
    }

    pub fn is_signed_by<T: Signable>(&self, signed: &Signed<T>, id: NodeId) -> bool {
        self.get_keys(id).iter().any(|key| signed.is_signed_by(key))
    }

    pub(crate) fn is_fleet_header(&self, header: &Certified<Header>) -> bool {
        header.value.fleet_id == self.fleet_id && self.is_certified(header)
    }

    /// Whether a majority of the gateways of some revision has signed.
    pub fn is_certified<T: Signable>(&self, certified: &Certified<T>) -> bool {
        certified.was_certified_by(&self.gateway_history)
    }
}
