//! Recognizes a register that holds its value although the battery moves.

use super::Limits;
use super::estimate::Estimate;
use super::motion::Motion;

/// A power register shows a stop within this time, and so does a charge level that agrees with it.
pub(super) const MAX_POWER_DELAY_MS: u64 = 15_000;
/// Any charge level shows a stop within this time.
pub(super) const MAX_LEVEL_DELAY_MS: u64 = 90_000;
/// The true capacity is within this factor of the enrolled one.
pub(super) const MAX_CAPACITY_RATIO: f64 = 4.0;

/// What has happened since a register last changed.
#[derive(Clone, Copy, Default)]
pub(super) struct Backlog {
    pub estimate: Estimate,
    pub elapsed_ms: u64,
    /// The largest movement of the charge level in the register's direction that ends now.
    level_wh: f64,
    /// The energy according to the power and to the level, while the power was in the register's
    /// direction and no delay explains that.
    unexplained_power_wh: f64,
    unexplained_level_wh: f64,
    /// The largest step in `unexplained_level_wh`, which may be a rounding or a recalibration.
    max_level_step_wh: f64,
    /// Whether both the power and the level show energy that the register lacks.
    is_stalled: bool,
    /// The time since the power first was in the register's direction.
    pub moving_ms: u64,
    /// Whether a slow register has yet to show energy that the power readings do.
    is_refresh_pending: bool,
}

impl Backlog {
    pub fn new(estimate: Estimate, elapsed_ms: u64, is_stalled: bool) -> Self {
        let unexplained_wh = (estimate.get_likely_wh() * i64::from(is_stalled)) as f64;
        Self {
            estimate,
            elapsed_ms,
            unexplained_power_wh: unexplained_wh,
            unexplained_level_wh: unexplained_wh,
            is_stalled,
            ..Self::default()
        }
    }

    pub fn is_billed(&self) -> bool {
        self.is_stalled || self.is_refresh_pending
    }

    /// `index` selects the register's direction in `motion`. `refresh_period_ms` is zero unless the
    /// meter has proven to be slow.
    pub fn advance(
        &mut self,
        motion: &Motion,
        index: usize,
        refresh_period_ms: u64,
        limits: Limits,
    ) {
        if self.moving_ms > 0 || motion.direction_index == Some(index) {
            self.moving_ms += motion.elapsed_ms;
        }
        self.estimate += motion.estimates[index];
        self.elapsed_ms += motion.elapsed_ms;
        self.level_wh = (self.level_wh + motion.get_level_wh(index)).max(0.0);
        self.is_refresh_pending = (1..2 * refresh_period_ms).contains(&self.moving_ms)
            && *self.estimate.get_range_wh().start() > limits.get_tolerance_wh();
    }

    /// Updates `is_stalled` for a `motion` with power in the direction `index`. No register has counted
    /// for `constant_ms`.
    pub fn check_stall(
        &mut self,
        motion: &Motion,
        index: usize,
        constant_ms: u64,
        is_level_reliable: bool,
        limits: Limits,
    ) {
        let max_delay_ms = if is_level_reliable {
            MAX_POWER_DELAY_MS
        } else {
            MAX_LEVEL_DELAY_MS
        };
        if constant_ms <= max_delay_ms {
            return;
        }
        let level_wh = motion.get_level_wh(index);
        self.unexplained_power_wh += motion.estimates[index].get_exact_wh();
        self.unexplained_level_wh += level_wh - limits.compute_drift_wh(motion.elapsed_ms);
        self.max_level_step_wh = self.max_level_step_wh.max(level_wh);
        self.is_stalled |= self.unexplained_power_wh > limits.get_tolerance_wh() as f64
            && self.unexplained_level_wh > self.max_level_step_wh;
        // A recalibration counts as one usual step, and so does the rounding.
        let max_level_wh =
            self.unexplained_level_wh - self.max_level_step_wh + 2.0 * limits.level_step_wh as f64;
        self.is_stalled &= self.unexplained_power_wh <= MAX_CAPACITY_RATIO * max_level_wh;
    }

    /// Returns the most that the register can lack. The power may have stalled with it, so either the
    /// power or the level suffices. `level_error_wh` is added to the movement of the level.
    pub fn compute_max_wh(&self, level_error_wh: i64, limits: Limits) -> i64 {
        let rated_wh = Estimate::new(None, self.elapsed_ms, limits.get_max_power_w());
        let level_wh = (MAX_CAPACITY_RATIO * self.level_wh) as i64 + level_error_wh;
        (level_wh.min(*rated_wh.get_range_wh().end())).max(*self.estimate.get_range_wh().end())
    }
}
