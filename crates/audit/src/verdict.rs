//! The gateways' verdicts, which every node keeps and enforces.

use crate::message::is_signed_by_gateway;
use nexbridge_types::keys::SignerKey;
use nexbridge_types::signed::Signable;
use nexbridge_types::{FleetParameters, FleetTime, Member, NodeId, NodeManifest, Power, Signed};
use serde::{Deserialize, Serialize};
use std::fmt;

const MAX_VERDICT_COUNT: usize = 256;
const SUSPENSION_MS: u64 = 10 * 60_000;
const LINK_CUT_MS: u64 = 60 * 60_000;

pub const POWER_CAP: Sanction = Sanction::ExcessPower { is_capped: true };

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sanction {
    /// The site has lied. All of its links are cut until the authority replaces its key.
    Named,
    /// The site admits an input that no battery explains, or withholds messages on working links. All of its links are cut.
    Suspended,
    /// The site and `peer` have signed contradicting reports, so one of them has lied. Their link is cut.
    LinkCut { peer: NodeId },
    /// The evidence has repeatedly ended on the working link between the site and `peer`, which is cut.
    LinkSuspended { peer: NodeId },
    /// The evidence has repeatedly ended at the site, last on its link to `peer`. Crashes or losses can explain
    /// that, so it only warns the operator.
    Unaudited { peer: NodeId },
    /// The site admits more power than it is enrolled with, as a battery under local control can move. If
    /// `is_capped`, a lasting sign of a lie may come from that power, and the site must leave the excess out.
    ExcessPower { is_capped: bool },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdict {
    pub fleet_id: [u8; 16],
    pub gateway: NodeId,
    pub issued_at: FleetTime,
    pub site: NodeId,
    /// The verdict applies to `site` only while it has this key.
    pub site_key: SignerKey,
    /// The peak rating of `site`. A higher one ends a verdict on excess power.
    pub site_rating: Power,
    pub sanction: Sanction,
}

impl Signable for Verdict {
    const DOMAIN: &'static str = "nexbridge audit verdict v1\0";
}

impl Verdict {
    pub fn get_expiry(&self) -> Option<FleetTime> {
        let duration_ms = match self.sanction {
            Sanction::Named => return None,
            Sanction::Suspended
            | Sanction::LinkSuspended { .. }
            | Sanction::Unaudited { .. }
            | Sanction::ExcessPower { .. } => SUSPENSION_MS,
            Sanction::LinkCut { .. } => LINK_CUT_MS,
        };
        Some(FleetTime(self.issued_at.0.saturating_add(duration_ms)))
    }

    /// Whether the two differ at most in their signer.
    pub(crate) fn is_copy_of(&self, other: &Self) -> bool {
        let gateway = self.gateway;
        *self == Self { gateway, ..*other }
    }

    fn is_expired(&self, time: FleetTime) -> bool {
        self.get_expiry().is_some_and(|expiry| expiry <= time)
    }

    pub(crate) fn applies_to(&self, member: &Member) -> bool {
        let is_outdated = matches!(self.sanction, Sanction::ExcessPower { .. })
            && member.compute_peak_nameplate().get_rating() > self.site_rating;
        (self.site, self.site_key) == (member.id, member.keys.signing) && !is_outdated
    }

    fn cuts_link(&self, member: &Member, other_end: NodeId) -> bool {
        self.applies_to(member)
            && match self.sanction {
                Sanction::Named | Sanction::Suspended => true,
                Sanction::LinkCut { peer } | Sanction::LinkSuspended { peer } => peer == other_end,
                Sanction::Unaudited { .. } | Sanction::ExcessPower { .. } => false,
            }
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let site = self.site;
        match self.sanction {
            Sanction::Named => write!(formatter, "Site {site} has lied and is cut off"),
            Sanction::Suspended => write!(
                formatter,
                "Site {site} is suspended: it has not sent its sum or not proved its input"
            ),
            Sanction::LinkCut { peer } => write!(
                formatter,
                "The link between {site} and {peer} is cut: their reports contradict each other"
            ),
            Sanction::LinkSuspended { peer } => write!(
                formatter,
                "The link between {site} and {peer} is cut: sums or reports do not cross it"
            ),
            Sanction::Unaudited { peer } => write!(
                formatter,
                "Audits repeatedly end at site {site}, last at an outage of its link to {peer}"
            ),
            Sanction::ExcessPower { is_capped: false } => write!(
                formatter,
                "Site {site} reports more power than it is enrolled with"
            ),
            Sanction::ExcessPower { is_capped: true } => write!(
                formatter,
                "The fleet's power omits what site {site} moves beyond its enrolled ratings"
            ),
        }
    }
}

/// A site has no file for it, because its neighbors send theirs in every new session.
#[derive(Default)]
pub struct VerdictSet {
    verdicts: Vec<Signed<Verdict>>,
    /// The newest known fleet time.
    time: FleetTime,
}

impl VerdictSet {
    pub fn get_verdicts(&self) -> &[Signed<Verdict>] {
        &self.verdicts
    }

    /// Returns whether the verdict is valid and new. A full set keeps the newest ones.
    pub fn insert_verdict(
        &mut self,
        signed: &Signed<Verdict>,
        parameters: &FleetParameters,
    ) -> bool {
        let verdict = signed.value;
        if self
            .verdicts
            .iter()
            .any(|known| (known.value, known.signature) == (verdict, signed.signature))
            || verdict.is_expired(self.time)
            || verdict.fleet_id != parameters.fleet_id
            || !is_signed_by_gateway(signed, verdict.gateway, parameters)
        {
            return false;
        }
        self.verdicts.retain(|known| known.value != verdict);
        self.verdicts.push(signed.clone());
        self.verdicts
            .sort_by_key(|known| (known.value.issued_at, known.value.site));
        self.verdicts.len() <= MAX_VERDICT_COUNT || self.verdicts.remove(0).value != verdict
    }

    /// Returns the verdicts that a starting node would refuse, because no current gateway key has signed them.
    pub fn list_unverifiable_verdicts(&self, parameters: &FleetParameters) -> Vec<Verdict> {
        let (valid, invalid): (Vec<_>, Vec<_>) = (self.verdicts.iter())
            .partition(|signed| is_signed_by_gateway(signed, signed.value.gateway, parameters));
        let verdicts = invalid.iter().map(|signed| signed.value);
        (verdicts.filter(|verdict| !valid.iter().any(|signed| signed.value.is_copy_of(verdict))))
            .collect()
    }

    /// Returns whether a verdict has expired.
    pub fn handle_time(&mut self, time: FleetTime) -> bool {
        let previous_count = self.verdicts.len();
        self.time = time;
        self.verdicts.retain(|known| !known.value.is_expired(time));
        self.verdicts.len() < previous_count
    }

    pub fn is_power_capped(&self, member: &Member) -> bool {
        self.verdicts
            .iter()
            .any(|Signed { value, .. }| value.applies_to(member) && value.sanction == POWER_CAP)
    }

    pub fn list_blocked_peers(&self, manifest: &NodeManifest) -> Vec<NodeId> {
        let own = &manifest.member;
        let is_blocked = |neighbor: &&Member| {
            self.verdicts.iter().any(|Signed { value, .. }| {
                value.cuts_link(neighbor, own.id) || value.cuts_link(own, neighbor.id)
            })
        };
        let blocked = manifest.neighbors.iter().filter(is_blocked);
        blocked.map(|neighbor| neighbor.id).collect()
    }
}
