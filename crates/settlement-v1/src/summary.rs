//! The part of a ledger that every commit replaces.

use crate::exchange::Chain;
use crate::flows::UnsavedFlows;
use crate::keyring::SealedKeyring;
use crate::{Checkpoint, Interval, Schedule, SiteId, Totals};
use borsh::{BorshDeserialize, BorshSerialize};
use nexbridge_types::NodeManifest;
use std::collections::{BTreeMap, BTreeSet};

/// What a ledger belongs to. A site refuses a ledger with a different identity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Identity {
    pub fleet_id: [u8; 16],
    pub site: SiteId,
    pub schedule: Schedule,
}

impl Identity {
    pub fn new(manifest: &NodeManifest) -> Self {
        Self {
            fleet_id: manifest.parameters.fleet_id,
            site: manifest.member.id.0,
            schedule: Schedule::new(&manifest.parameters),
        }
    }
}

/// The state of a link that is in the manifest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum LinkStatus {
    /// The site has not compared the link's chain with the counterparty since it started.
    CatchingUp,
    /// Both ends have restarted and hold the same records, but too few of their other neighbors have
    /// answered to rule out that both have lost newer ones.
    AwaitingWitnesses,
    CaughtUp,
    /// The two ends hold different records for one interval. Neither signs until one has replaced its own.
    Forked,
}

/// The sealed entries that a site holds for one neighbor.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeldBackups {
    /// The owner's signing key. After a change, the owner sends its keyring or seals everything again.
    pub owner_key: [u8; 32],
    /// The newest interval per subject.
    pub heads: BTreeMap<SiteId, Interval>,
    pub checkpoint: Option<Vec<u8>>,
    pub keyring: Option<SealedKeyring>,
}

/// Everything that a site reads at its start. Its size does not depend on the ledger's age.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Summary {
    pub identity: Identity,
    pub first_statement: Option<Interval>,
    pub last_statement: Option<Interval>,
    /// The sums over all statements.
    pub totals: Totals,
    pub correction_wh: i64,
    /// The site's own discrepancy as of the newest statement that has a correction.
    pub corrected_discrepancy_wh: i64,
    /// From the newest statement or recovery, or the meter's baseline before either.
    pub checkpoint: Option<Checkpoint>,
    /// Includes former neighbors.
    pub chains: BTreeMap<SiteId, Chain>,
    /// Current neighbors only. A pending record with any other site is released.
    pub links: BTreeMap<SiteId, LinkStatus>,
    pub backups: BTreeMap<SiteId, HeldBackups>,
    /// Per counterparty, the interval through which other neighbors have confirmed a third copy.
    pub copied_intervals: BTreeMap<SiteId, Interval>,
    pub flows: UnsavedFlows,
    /// The neighbors whose backups this site has lost, until they send a new statement.
    pub lost_backup_owners: BTreeSet<SiteId>,
}

impl Summary {
    pub fn new(identity: Identity) -> Self {
        Self {
            identity,
            first_statement: None,
            last_statement: None,
            totals: Totals::default(),
            correction_wh: 0,
            corrected_discrepancy_wh: 0,
            checkpoint: None,
            chains: BTreeMap::new(),
            links: BTreeMap::new(),
            backups: BTreeMap::new(),
            copied_intervals: BTreeMap::new(),
            flows: UnsavedFlows::default(),
            lost_backup_owners: BTreeSet::new(),
        }
    }

    /// The sum of the positions in all statements.
    pub fn get_position_wh(&self) -> i64 {
        self.totals.metered_wh - self.totals.accrued_share_wh - self.correction_wh
    }

    pub fn get_saved_wh(&self) -> i64 {
        self.chains.values().map(|chain| chain.saved_wh).sum()
    }

    /// The energy that a clearing expects the link with `peer` to pay this site: its pending record
    /// and its unrecorded flows.
    ///
    /// While the peer is unreachable, the flows clear over other links instead, and a later clearing
    /// reverses that. Restored ones do not, because their records were probably saved.
    pub(crate) fn get_unsaved_wh(&self, peer: SiteId, is_reachable: bool) -> i64 {
        let chain = self.chains.get(&peer);
        let pending_wh = (chain.and_then(Chain::get_pending_record))
            .map_or(0, |record| record.get_receivable_wh(self.identity.site));
        if !is_reachable && !self.flows.has_restored_flow(peer) {
            return pending_wh;
        }
        let recorded = chain.and_then(Chain::get_recorded_interval);
        pending_wh + self.flows.sum_unrecorded_wh(peer, recorded)
    }

    /// The newest interval that is saved on every current link.
    pub fn get_saved_interval(&self) -> Option<Interval> {
        let get_interval = |peer| self.chains.get(peer)?.get_saved_interval();
        (self.links.keys().map(get_interval).min()).unwrap_or(self.last_statement)
    }

    /// Whether every link has caught up, so that the ledger lacks no record.
    pub fn is_complete(&self) -> bool {
        (self.links.values()).all(|status| *status == LinkStatus::CaughtUp)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.last_statement.is_none() && self.chains.values().all(|c| *c == Chain::default())
    }
}
