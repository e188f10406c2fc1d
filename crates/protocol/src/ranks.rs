//! The lower bounds of a setpoint's rank, and who has control. Both outlast the setpoint that has changed them and its key.

use nexbridge_types::setpoint::SetpointFlags;
use nexbridge_types::{GatewaySet, MeshTime, NodeId};
use serde::{Deserialize, Serialize};

/// Honest clocks of one era differ by less. A rank that is further ahead is of an era that the node does not follow.
const MAX_CLOCK_ERROR_MS: u64 = 5_000;

/// What a gateway stores about the commands. Its neighbors send it theirs, which at a site has only the first two fields.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct CommandState {
    /// The highest rank of a setpoint that a node has held while it held the command.
    pub confirmed_rank: u64,
    /// The same for the plain setpoints alone.
    pub plain_rank: u64,
    /// The highest `confirmed_rank` of a site that has exceeded its gateway's. No signature vouches for it.
    pub site_rank: u64,
    pub control: ControlChange,
    /// The last era in which `confirmed_rank` was known to cover all earlier eras. It is 0 after the loss of the disk.
    pub verified_era: u64,
}

/// A manual setpoint or a hand-back. The one with the highest rank decides.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ControlChange {
    pub rank: u64,
    pub is_manual: bool,
}

pub fn is_rank_ahead(rank: u64, time: Option<MeshTime>) -> bool {
    time.is_some_and(|time| MeshTime::from_rank(rank).0 > time.0 + MAX_CLOCK_ERROR_MS)
}

/// Returns the higher one of the `ranks` that are not ahead of `time`. A provisional time says nothing about the ranks
/// of earlier eras, which the next one must follow.
fn merge_ranks(ranks: [u64; 2], time: Option<MeshTime>) -> u64 {
    let time = time.filter(|time| time.is_established());
    let ranks = ranks.into_iter().filter(|rank| !is_rank_ahead(*rank, time));
    ranks.max().unwrap_or(0)
}

#[derive(Default)]
pub struct Ranks {
    pub state: CommandState,
    /// No setpoint with a lower rank is delivered.
    floor: u64,
    /// `confirmed_rank` as of this gateway's last announcement.
    next_floor: u64,
    /// As the newest announcement of a gateway states it.
    pub announced_lockout: SetpointFlags,
    /// The gateways with a verified state that this one has merged in `witness_era`.
    witnesses: GatewaySet,
    witness_era: u64,
}

impl Ranks {
    pub fn get_floor(&self, time: Option<MeshTime>) -> u64 {
        if is_rank_ahead(self.floor, time) {
            0
        } else {
            self.floor
        }
    }

    /// Takes a floor that a gateway has signed.
    pub fn raise_floor(&mut self, floor: u64, time: Option<MeshTime>) {
        if !is_rank_ahead(floor, time) {
            self.floor = self.get_floor(time).max(floor);
        }
    }

    pub fn confirm_rank(&mut self, rank: u64, time: Option<MeshTime>) {
        self.state.confirmed_rank = merge_ranks([self.state.confirmed_rank, rank], time);
    }

    pub fn confirm_plain_rank(&mut self, rank: u64, time: Option<MeshTime>) {
        self.state.plain_rank = merge_ranks([self.state.plain_rank, rank], time);
    }

    /// A site may lie, so its ranks only keep a lapsed hold from resuming. They void no setpoint.
    pub fn merge_site_state(&mut self, state: CommandState, time: Option<MeshTime>) {
        self.confirm_plain_rank(state.plain_rank, time);
        if state.confirmed_rank > self.state.confirmed_rank {
            self.state.site_rank = merge_ranks([self.state.site_rank, state.confirmed_rank], time);
        }
    }

    /// Merges the state of `gateway`, which may be this one. Any two majorities of `voters` share a gateway, so the
    /// states of a majority contain the highest confirmed rank, unless a gateway has lost its state.
    pub fn merge_state(
        &mut self,
        gateway: NodeId,
        state: CommandState,
        voters: GatewaySet,
        time: Option<MeshTime>,
    ) {
        self.confirm_rank(state.confirmed_rank, time);
        self.confirm_plain_rank(state.plain_rank, time);
        self.state.site_rank = merge_ranks([self.state.site_rank, state.site_rank], time);
        self.merge_control(state.control, time);
        let Some(era) = (time.filter(|time| time.is_established())).map(MeshTime::get_era) else {
            return;
        };
        if std::mem::replace(&mut self.witness_era, era) != era {
            self.witnesses = GatewaySet::default();
        }
        if state.verified_era != 0 {
            self.witnesses.0 |= GatewaySet::from_iter([gateway]).0;
        }
        // One peer cannot replace a lost state, because it may have been cut off since its own verification.
        let is_vouched_for = state.verified_era == era && self.state.verified_era != 0;
        if is_vouched_for || self.witnesses.is_majority_of(voters) {
            self.state.verified_era = era;
        }
    }

    /// Whether `rank` is of an earlier era than `time`, in which this gateway may have missed a higher one. A site with
    /// a higher rank than the gateways' shows that one of them has an old disk.
    pub fn is_unverified(&self, rank: u64, time: MeshTime) -> bool {
        let (given_at, era) = (MeshTime::from_rank(rank), time.get_era());
        let state = self.state;
        let is_outdated = state.site_rank > state.confirmed_rank
            && MeshTime::from_rank(state.site_rank).get_era() < era;
        given_at.is_established()
            && given_at.get_era() < era
            && (state.verified_era != era || is_outdated)
    }

    pub fn merge_control(&mut self, change: ControlChange, time: Option<MeshTime>) {
        let time = time.filter(|time| time.is_established());
        if is_rank_ahead(self.state.control.rank, time) {
            self.state.control.rank = 0;
        }
        if !is_rank_ahead(change.rank, time) {
            self.state.control = self.state.control.max(change);
        }
    }

    /// Returns the floor for an announcement. It lags by one, so that it does not overtake the setpoint itself.
    pub fn take_announced_floor(&mut self, time: MeshTime) -> u64 {
        let floor = std::mem::replace(&mut self.next_floor, self.state.confirmed_rank);
        self.raise_floor(floor, Some(time));
        self.get_floor(Some(time))
    }
}
