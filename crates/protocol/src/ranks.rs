//! The lower bounds of a setpoint's rank, and who has control. Both outlast the setpoint that has changed them and its key.

use nexbridge_types::MeshTime;
use serde::{Deserialize, Serialize};

/// Honest clocks of one era differ by less. A rank that is further ahead is of an era that the node does not follow.
const MAX_CLOCK_ERROR_MS: u64 = 5_000;

/// What a gateway stores about the commands, and tells the other gateways.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct CommandState {
    /// The highest rank of a setpoint that a gateway has held while it held the command.
    pub confirmed_rank: u64,
    pub control: ControlChange,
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

#[derive(Default)]
pub struct Ranks {
    pub state: CommandState,
    /// No setpoint with a lower rank is delivered.
    floor: u64,
    /// `confirmed_rank` as of this gateway's last announcement.
    next_floor: u64,
    /// As the newest announcement of a gateway states it.
    pub is_manual_announced: bool,
}

impl Ranks {
    pub fn restore_state(&mut self, state: CommandState) {
        (self.state, self.floor) = (state, state.confirmed_rank);
    }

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

    /// A provisional time says nothing about the ranks of earlier eras, which the next one must follow.
    pub fn confirm_rank(&mut self, rank: u64, time: Option<MeshTime>) {
        let time = time.filter(|time| time.is_established());
        let ranks = [self.state.confirmed_rank, rank].into_iter();
        self.state.confirmed_rank = ranks
            .filter(|rank| !is_rank_ahead(*rank, time))
            .max()
            .unwrap_or(0);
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
