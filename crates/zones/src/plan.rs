//! What the initiating gateway signs, and the difference between two such plans.

use nexbridge_types::signed::{Signable, Signature};
use nexbridge_types::zone::{MAX_ZONE_DEPTH, ZoneGrant, ZoneId};
use nexbridge_types::{Member, NodeId, Power, Signed};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// A multiple of a site's rating, on a logarithmic scale with steps of 0.034%.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Factor(#[serde(with = "postcard::fixint::le")] u16);

impl Factor {
    /// A site with this factor delivers its rating in spite of its reserve for the inverter's errors.
    pub const UNLIMITED: Self = Self(u16::MAX);
    pub const MAX_VALUE: f64 = 1.25;
    const STEPS_PER_OCTAVE: f64 = 2048.0;

    /// Rounds down.
    pub fn from_value(value: f64) -> Self {
        let step_count = (value / Self::MAX_VALUE).log2() * Self::STEPS_PER_OCTAVE;
        Self((f64::from(u16::MAX) + step_count).floor() as u16)
    }

    pub fn get_value(self) -> f64 {
        let step_count = f64::from(u16::MAX - self.0);
        f64::from(self.0 > 0) * Self::MAX_VALUE * (-step_count / Self::STEPS_PER_OCTAVE).exp2()
    }
}

/// Returns the envelope of a site with `ratings`, for the values of its factors.
pub(crate) fn scale_ratings(ratings: [Power; 2], values: [f64; 2]) -> [Power; 2] {
    [0, 1].map(|direction| Power((ratings[direction].0 as f64 * values[direction]) as i64))
}

pub(crate) fn get_ratings(member: &Member) -> [Power; 2] {
    [member.nameplate.max_discharge, member.nameplate.max_charge]
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ZoneEntry {
    pub parent: Option<ZoneId>,
    /// Of the sites whose innermost zone it is, by direction.
    pub factors: [Factor; 2],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PlanHeader {
    /// It follows the mesh time, so the plan of a later term has a higher one. No plan has zero.
    pub version: u64,
    /// The highest `ZoneMembership::revision` of the sites that the plan counts.
    pub revision: u64,
    pub gateway_index: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Plan {
    pub header: PlanHeader,
    pub zones: BTreeMap<ZoneId, ZoneEntry>,
    /// Their envelopes are zero.
    pub excluded_sites: BTreeSet<NodeId>,
}

impl Signable for Plan {
    const DOMAIN: &'static str = "nexbridge zone plan v1\0";
}

impl Plan {
    /// Returns `None` unless the plan counts `member` with the zone and the ratings that it has in `manifest_revision`.
    pub fn compute_grant(&self, member: &Member, manifest_revision: u64) -> Option<ZoneGrant> {
        if !(member.zone.revision..=manifest_revision).contains(&self.header.revision) {
            return None;
        }
        let compute_envelope = |id| match self.zones.get(&id) {
            Some(entry) if !self.excluded_sites.contains(&member.id) => {
                scale_ratings(get_ratings(member), entry.factors.map(Factor::get_value))
            }
            _ => [Power::ZERO; 2],
        };
        let path = std::iter::successors(member.zone.id, |id| self.zones.get(id)?.parent);
        Some(ZoneGrant {
            version: self.header.version,
            envelope: member.zone.id.map(compute_envelope),
            path: path.take(MAX_ZONE_DEPTH).collect(),
        })
    }
}

/// Turns the plan `base_version`, or the empty one, into a later one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PlanDelta {
    pub base_version: u64,
    pub header: PlanHeader,
    /// `None` removes a zone.
    zones: Vec<(ZoneId, Option<ZoneEntry>)>,
    /// Those that are excluded in only one of the two plans.
    toggled_sites: Vec<NodeId>,
    /// Over the whole later plan.
    signature: Signature,
}

impl PlanDelta {
    pub fn new(base: &Plan, plan: &Plan, signature: Signature) -> Self {
        let ids = BTreeSet::from_iter(base.zones.keys().chain(plan.zones.keys()));
        let changed_ids = (ids.into_iter()).filter(|id| base.zones.get(id) != plan.zones.get(id));
        let toggled_sites = (base.excluded_sites).symmetric_difference(&plan.excluded_sites);
        Self {
            base_version: base.header.version,
            header: plan.header,
            zones: changed_ids
                .map(|id| (*id, plan.zones.get(id).copied()))
                .collect(),
            toggled_sites: toggled_sites.copied().collect(),
            signature,
        }
    }

    /// Does not verify the signature.
    pub fn apply_to_plan(&self, mut plan: Plan) -> Signed<Plan> {
        plan.header = self.header;
        for &(id, entry) in &self.zones {
            match entry {
                Some(entry) => plan.zones.insert(id, entry),
                None => plan.zones.remove(&id),
            };
        }
        for id in &self.toggled_sites {
            if !plan.excluded_sites.remove(id) {
                plan.excluded_sites.insert(*id);
            }
        }
        Signed {
            value: plan,
            signature: self.signature,
        }
    }
}
