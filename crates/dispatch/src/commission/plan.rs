//! The setpoints of the test.

use super::step::POLL_INTERVAL_S;
use super::{Check, CheckKind, Commissioning};
use crate::charge_filter::MAX_STEP_PERCENT;
use nexbridge_types::Power;
use nexbridge_types::battery::MAX_CHARGE_OFFSET_PERCENT;
use nexbridge_types::inverter::InverterProfile;
use std::collections::VecDeque;

/// Shares of the larger rating.
const DEFAULT_TEST_SHARE: f64 = 0.2;
const MAX_FIRST_SETPOINT_SHARE: f64 = 0.05;
/// The share of the test power at the last step before it, which shows whether it is clipped.
const PENULTIMATE_SHARE: f64 = 0.85;
/// The first setpoint must exceed this many steps of the power register.
const MIN_RESOLUTION_STEP_COUNT: f64 = 5.0;
/// Distance from a charge limit, in percentage points, within which a direction is not tested.
const CHARGE_MARGIN_PERCENT: f64 = 3.0;
/// An inverter within this delay and this refresh period repeats a step until each span of the delay has this many samples.
const MAX_REPEATED_DELAY_S: f64 = 0.25;
const MAX_REPEATED_REFRESH_S: f64 = 0.5;
const SAMPLE_COUNT_PER_DELAY: f64 = 32.0;
const MAX_STEP_COUNT: usize = 140;
/// The share of the range of those steps by which the small ones move.
const SMALL_STEP_SHARE: f64 = 0.2;

impl Commissioning {
    /// Returns the distance to the charge limit that a power with the sign of `power_w` approaches.
    fn compute_headroom_percent(&self, power_w: f64) -> f64 {
        let (level, limits) = (self.reading.charge.get_percent(), self.options.owner_limits);
        if power_w > 0.0 {
            level - limits.min_charge_percent
        } else {
            limits.max_charge_percent - level
        }
    }

    /// Fails if a long step has used up the margin with which it was planned.
    pub(super) fn check_charge_limits(&self) -> Result<(), Check> {
        let power_w = self.setpoint.0 as f64;
        if power_w != 0.0
            && self.compute_headroom_percent(power_w)
                <= MAX_CHARGE_OFFSET_PERCENT + MAX_STEP_PERCENT / 2.0
        {
            return Err(CheckKind::Precondition.build_failure(format!(
                "the battery has reached its charge limit at {power_w} W; repeat the test at another level"
            )));
        }
        Ok(())
    }

    /// Returns the further setpoints that the fit of a fast inverter's lag needs, because its power register shows only
    /// one or two samples of each step. They stay within the default test power. Half of the steps are small, so
    /// that the fit can tell a lag from a high ramp limit.
    pub(super) fn plan_repeated_steps(&self, profile: &InverterProfile) -> VecDeque<f64> {
        let (steps, rating_w) = (&self.finished_steps, self.get_rating_w());
        let max_power_w = (DEFAULT_TEST_SHARE * rating_w).round();
        let setpoints =
            (steps[1..].iter()).map(|step| step.setpoint_w.clamp(-max_power_w, max_power_w));
        let highest_w = setpoints.clone().fold(f64::MIN, f64::max);
        let lowest_w = setpoints.fold(f64::MAX, f64::min);
        let ramp_time_s = (profile.ramp_w_per_s).map_or(0.0, |rate| (highest_w - lowest_w) / rate);
        let delay_s = profile.delay_s + ramp_time_s / 2.0;
        if profile.has_lag_model()
            || !(POLL_INTERVAL_S..=MAX_REPEATED_DELAY_S).contains(&delay_s)
            || profile.refresh_s > MAX_REPEATED_REFRESH_S
        {
            return VecDeque::new();
        }
        let step_count = (SAMPLE_COUNT_PER_DELAY * profile.refresh_s / delay_s) as usize;
        let small_step_w = (SMALL_STEP_SHARE * (highest_w - lowest_w)).round();
        let cycle = [
            highest_w,
            highest_w - small_step_w,
            lowest_w,
            lowest_w + small_step_w,
        ];
        // A fit that has failed with enough samples gets as many again.
        let total_count = (step_count.max(2 * steps.len())).min(MAX_STEP_COUNT);
        let count = total_count.saturating_sub(steps.len());
        cycle.into_iter().cycle().take(count).collect()
    }

    /// Returns setpoints of doubling magnitude in each usable direction.
    pub(super) fn plan_setpoints(&self) -> Result<VecDeque<f64>, Check> {
        let (nameplate, reading, rating_w) =
            (self.options.nameplate, self.reading, self.get_rating_w());
        let test_power_w =
            (self.options.test_power).map_or(DEFAULT_TEST_SHARE * rating_w, |power| power.0 as f64);
        let owner = self.options.owner_limits;
        let directions = [
            (
                1.0,
                nameplate.max_discharge,
                [reading.max_discharge, owner.max_discharge_power],
            ),
            (
                -1.0,
                nameplate.max_charge,
                [reading.max_charge, owner.max_charge_power],
            ),
        ];
        let min_power_w = MIN_RESOLUTION_STEP_COUNT * self.register.step_w;
        let mut setpoints = Vec::new();
        for (sign, rating, limits) in directions {
            let limit = limits.into_iter().flatten().fold(rating, Power::min);
            let largest_w = test_power_w.min(limit.0 as f64);
            let first_w = (largest_w / 4.0).min(MAX_FIRST_SETPOINT_SHARE * rating_w);
            if first_w >= min_power_w
                && self.compute_headroom_percent(sign) >= CHARGE_MARGIN_PERCENT
            {
                let doubling = std::iter::successors(Some(first_w), |power| Some(2.0 * power))
                    .take_while(|power| *power < 0.7 * largest_w);
                let magnitudes = doubling.chain([PENULTIMATE_SHARE * largest_w, largest_w]);
                setpoints.extend(magnitudes.map(|power| sign * power.round()));
            }
        }
        if setpoints.is_empty() {
            return Err(CheckKind::Precondition.build_failure(format!(
                "the test power of {test_power_w:.0} W, the ratings, the owner's limits and the charge level allow in neither \
                 direction the {:.0} W that the resolution of the meter requires",
                4.0 * min_power_w
            )));
        }
        setpoints.sort_by(|left, right| left.abs().total_cmp(&right.abs()));
        Ok(setpoints.into())
    }
}
