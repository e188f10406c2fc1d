//! Finds out whether each register counts the other's direction, as with reversed current transformers.
//!
//! The power alone cannot show that, because its own sign may be wrong. The charge level must oppose the
//! counts too, or be constant at a meter whose sign the owner has reversed.
//! An exchange corrects all counts since the orientation was last confirmed.

use super::Limits;
use super::backlog::{MAX_CAPACITY_RATIO, MAX_LEVEL_DELAY_MS};
use super::motion::Motion;
use crate::MeterState;

/// Fewer steps of the level in one direction may be recalibrations.
const MIN_DECISIVE_STEP_COUNT: i64 = 4;

/// The sums over readings in which the battery moves in one direction. Positive values are discharge.
#[derive(Clone, Copy, Default)]
struct Run {
    count_wh: i64,
    power_wh: f64,
    level_wh: f64,
    level_step_count: i64,
    drift_wh: f64,
}

#[derive(Clone, Copy)]
pub(super) struct Orientation {
    pub is_reversed: bool,
    pub is_confirmed: bool,
    /// Whether the owner has reversed the sign of the power register.
    pub is_power_negated: bool,
    /// The counted discharge minus the counted charge that an exchange would correct.
    pub unconfirmed_wh: i64,
    /// For how long a late level may still show what each register has counted.
    remaining_delays_ms: [u64; 2],
    /// The sign of the last count.
    direction: i64,
    run: Run,
}

impl Orientation {
    pub fn new(state: MeterState, limits: Limits) -> Self {
        let unconfirmed_wh = i64::from(state.unconfirmed_net_wh);
        let has_moved = [unconfirmed_wh, -unconfirmed_wh]
            .map(|wh| state.is_orientation_confirmed || wh > limits.get_tolerance_wh());
        Self {
            is_reversed: state.is_reversed,
            is_confirmed: state.is_orientation_confirmed,
            is_power_negated: false,
            unconfirmed_wh,
            remaining_delays_ms: has_moved
                .map(|has_moved| MAX_LEVEL_DELAY_MS * u64::from(has_moved)),
            direction: 0,
            run: Run::default(),
        }
    }

    /// Makes the counts until now final.
    pub fn restart_comparison(&mut self, is_confirmed: bool) {
        (self.is_confirmed, self.unconfirmed_wh) = (is_confirmed, 0);
        self.run = Run::default();
    }

    /// `counts_wh` are the increases of the registers during `motion`, which are evidence only if
    /// `is_continuous`. If this exchanges the registers, it returns the energy that moves from discharge to charge.
    pub fn add_counts(
        &mut self,
        motion: &Motion,
        counts_wh: [i64; 2],
        is_continuous: bool,
        limits: Limits,
    ) -> Option<i64> {
        let is_after_gap = motion.power_w.is_none();
        if self.is_confirmed && is_after_gap {
            // The wiring changes only in an outage.
            self.restart_comparison(true);
        }
        let (count_wh, drift_wh) = (
            counts_wh[0] - counts_wh[1],
            limits.compute_drift_wh(motion.elapsed_ms),
        );
        self.unconfirmed_wh += count_wh;
        // Standby consumption is no movement.
        let has_counted = counts_wh.map(|wh| wh.abs() as f64 > drift_wh + 1.0);
        for (delay_ms, has_counted) in self.remaining_delays_ms.iter_mut().zip(has_counted) {
            *delay_ms = match has_counted {
                true => MAX_LEVEL_DELAY_MS,
                false => delay_ms.saturating_sub(motion.elapsed_ms),
            };
        }
        let has_counted = has_counted.contains(&true);
        let has_turned =
            has_counted && std::mem::replace(&mut self.direction, count_wh.signum()) * count_wh < 0;
        if !self.remaining_delays_ms.contains(&0) || !is_continuous || has_turned {
            self.run = Run::default();
            return None;
        }
        if is_after_gap || !has_counted && motion.direction_index.is_none() {
            return None;
        }
        let run = &mut self.run;
        run.count_wh += count_wh;
        run.power_wh += motion.direction_index.map_or(0.0, |_| motion.get_net_wh());
        run.level_wh += motion.level_decrease_wh;
        run.level_step_count +=
            i64::from(motion.level_decrease_wh > 0.0) - i64::from(motion.level_decrease_wh < 0.0);
        run.drift_wh += drift_wh;
        has_counted.then(|| self.check_run(limits))?
    }

    fn check_run(&mut self, limits: Limits) -> Option<i64> {
        let run = self.run;
        let (tolerance_wh, level_wh) = (limits.get_tolerance_wh(), run.level_wh.abs());
        // A level of whole points takes long for a second step. Any other single step may be a recalibration.
        let is_one_point = (100.0 * level_wh / limits.capacity_wh as f64 - 1.0).abs() < 0.01;
        let is_indicative = run.count_wh.abs() > tolerance_wh
            && (run.level_step_count.abs() > 1 || is_one_point)
            && level_wh > run.drift_wh
            && MAX_CAPACITY_RATIO * level_wh > run.count_wh.abs() as f64
            && run.level_step_count as f64 * run.level_wh > 0.0;
        let is_decisive = is_indicative
            && run.level_step_count.abs() >= MIN_DECISIVE_STEP_COUNT
            && run.count_wh.abs() > MIN_DECISIVE_STEP_COUNT * tolerance_wh;
        let direction = run.count_wh.signum() as f64;
        let is_level_opposed = run.level_wh * direction < 0.0;
        let is_power_opposed = -run.power_wh * direction > tolerance_wh as f64;
        // A coarse level takes minutes for its first step, which corrects this if it is wrong.
        let is_presumed = self.is_power_negated
            && !(self.is_reversed || self.is_confirmed)
            && is_power_opposed
            && run.level_wh == 0.0
            && (tolerance_wh..=limits.level_step_wh).contains(&run.count_wh.abs());
        let is_exchanged = is_presumed
            || (is_decisive || is_indicative && !self.is_confirmed)
                && is_level_opposed
                && (is_power_opposed || self.is_reversed);
        let moved_wh = is_exchanged.then_some(self.unconfirmed_wh);
        if is_exchanged {
            self.is_reversed ^= true;
            self.unconfirmed_wh *= -1;
            self.run.count_wh *= -1;
            self.direction *= -1;
            self.remaining_delays_ms.reverse();
        }
        if is_decisive && (is_exchanged || !is_level_opposed) {
            self.restart_comparison(true);
        }
        moved_wh
    }
}
