//! Decides how much energy lies between two values of a register.

use super::estimate::{Estimate, ROUNDING_WH};
use nexbridge_types::Nameplate;
use std::time::Duration;

/// The coarsest register step that is accepted regardless of the elapsed time.
const MAX_RESOLUTION_WH: i64 = 10_000;
/// The modulus of a binary or decimal register is a multiple of one of these.
const MODULI_WH: [i64; 2] = [1 << 16, 100_000];

/// Two trusted values of a register, and what else is known about the time between them.
#[derive(Clone, Copy)]
pub(super) struct RegisterSpan {
    pub from_wh: i64,
    pub to_wh: i64,
    pub elapsed: Duration,
    pub estimate: Estimate,
    /// The part of `estimate` after the register first read zero, if it did so within the span.
    pub estimate_since_zero: Option<Estimate>,
    /// Whether the meter's other register fell to half its value or less, which indicates a reset.
    pub has_other_fallen: bool,
}

impl RegisterSpan {
    /// What the register has counted since a reset, or the estimate if that is clearly more. A count
    /// that has started at a zero reading is exact, so only the energy before that reading is estimated.
    fn estimate_reset_increase_wh(&self) -> i64 {
        let estimate_wh = i64::from(self.estimate.energy_wh);
        if let Some(since_zero) = self.estimate_since_zero
            && since_zero.get_range_wh().contains(&self.to_wh)
        {
            return estimate_wh - i64::from(since_zero.energy_wh) + self.to_wh;
        }
        match estimate_wh - self.to_wh > ROUNDING_WH {
            true => estimate_wh,
            false => self.to_wh,
        }
    }

    /// The increase that the estimate allows if the register has wrapped.
    fn find_wrapped_increase_wh(&self) -> Option<i64> {
        let range_wh = self.estimate.get_range_wh();
        let estimate_wh = i64::from(self.estimate.energy_wh);
        let may_have_wrapped =
            |modulus_wh: &i64| self.to_wh < self.from_wh || self.to_wh < *modulus_wh;
        let find_nearest_wh = |modulus_wh: i64| {
            let lowest_wh = estimate_wh - modulus_wh / 2;
            let difference_wh = (self.to_wh - self.from_wh) % modulus_wh;
            lowest_wh + (difference_wh - lowest_wh).rem_euclid(modulus_wh)
        };
        (MODULI_WH.into_iter().filter(may_have_wrapped))
            .map(find_nearest_wh)
            .find(|increase_wh| range_wh.contains(increase_wh))
    }
}

/// The largest increase of a register that the battery can have caused.
#[derive(Clone, Copy)]
pub(super) struct Plausibility {
    rated_power_w: i64,
    resolution_wh: i64,
}

impl Plausibility {
    pub fn new(nameplate: &Nameplate) -> Self {
        Self {
            rated_power_w: nameplate.get_rating().0,
            resolution_wh: (nameplate.capacity.0 / 100).clamp(1_000, MAX_RESOLUTION_WH),
        }
    }

    fn get_max_power_w(self) -> i64 {
        self.rated_power_w * 3 / 2
    }

    /// Whether `power_w` is at most 1% of the rating, like an inverter's standby consumption.
    pub fn is_idle_power(self, power_w: i64) -> bool {
        power_w.abs() <= self.rated_power_w / 100
    }

    pub fn compute_rated_wh(self, duration: Duration) -> i64 {
        self.rated_power_w * duration.as_millis() as i64 / 3_600_000
    }

    /// Zero for a power that the battery cannot have.
    pub fn filter_power_w(self, power_w: i64) -> i64 {
        match power_w.saturating_abs() <= self.get_max_power_w() {
            true => power_w,
            false => 0,
        }
    }

    pub fn is_plausible(self, from_wh: i64, to_wh: i64, elapsed: Duration) -> bool {
        let limit_wh = i128::from(self.get_max_power_w()) * elapsed.as_millis() as i128 / 3_600_000;
        let increase_wh = i128::from(to_wh) - i128::from(from_wh);
        (0..=limit_wh + i128::from(self.resolution_wh)).contains(&increase_wh)
    }

    pub fn ignore_resolution(self) -> Self {
        Self {
            resolution_wh: 0,
            ..self
        }
    }

    /// The energy in `span`. The register decides if it has continued, wrapped or rolled back, and the
    /// estimate only after a reset or an unexplained jump.
    ///
    /// A meter that loses power rolls back to its last stored value. Up to `resolution_wh`, that
    /// yields a negative result, because the register counts the same range again.
    pub fn get_increase_wh(self, span: RegisterSpan) -> i64 {
        let RegisterSpan { from_wh, to_wh, .. } = span;
        let (difference_wh, range_wh) = (to_wh - from_wh, span.estimate.get_range_wh());
        let estimate_wh = i64::from(span.estimate.energy_wh);
        let is_plausible = self.is_plausible(from_wh, to_wh, span.elapsed);
        let may_be_reset = to_wh <= *range_wh.end();
        if may_be_reset && span.has_other_fallen {
            return span.estimate_reset_increase_wh();
        }
        // A coarse register may stay at one value although the battery moves energy.
        if is_plausible && (difference_wh == 0 || difference_wh >= *range_wh.start()) {
            return difference_wh;
        }
        if let Some(increase_wh) = span.find_wrapped_increase_wh() {
            increase_wh
        } else if may_be_reset {
            span.estimate_reset_increase_wh()
        } else if is_plausible {
            difference_wh
        } else if to_wh <= from_wh / 2 {
            // Without readings, the battery may have had any power within its rating.
            let is_reset = span.elapsed > super::READING_TIMEOUT
                && (self.ignore_resolution()).is_plausible(0, to_wh, span.elapsed);
            estimate_wh.max(if is_reset { to_wh } else { 0 })
        } else if (-self.resolution_wh..0).contains(&difference_wh) {
            difference_wh
        } else {
            estimate_wh
        }
    }
}
