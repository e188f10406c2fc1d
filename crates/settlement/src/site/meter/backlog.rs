//! Recognizes a register that holds its value although the battery moves.

use super::Limits;
use super::estimate::Estimate;

/// A usable power register shows a stop within this time.
const MAX_POWER_DELAY_MS: u64 = 5_000;

/// What has happened since a register last changed.
#[derive(Clone, Copy, Default)]
pub(super) struct Backlog {
    pub estimate: Estimate,
    /// The time with power in the register's direction.
    pub moving_ms: u64,
    /// Whether no step of the register and no error of the power readings explains `estimate`.
    pub is_stalled: bool,
}

impl Backlog {
    pub fn advance(&mut self, elapsed_ms: u64, estimate: Estimate, limits: Limits) {
        self.estimate += estimate;
        self.moving_ms += elapsed_ms * u64::from(estimate.is_sustained());
        self.is_stalled |= self.moving_ms > MAX_POWER_DELAY_MS
            && self.estimate.is_sustained()
            && *self.estimate.get_range_wh().start() > limits.get_tolerance_wh();
    }
}
