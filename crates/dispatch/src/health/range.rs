//! The range of power to which a faulty battery is clipped, and what supports each end of it.
//!
//! A limit that is found in one direction is presumed in the other, where the probe can lift it without
//! an error, whereas finding it later would leave the fleet short for several seconds. Once the
//! battery exceeds a limit that it has obeyed, the fault has ended, and both limits are lifted.

use crate::limits::PowerRange;
use nexbridge_types::battery::LearnedLimits;
use nexbridge_types::{Nameplate, Power};

#[derive(Clone, Copy)]
pub(super) enum End {
    Lowest,
    Highest,
}

#[derive(Clone, Copy, PartialEq)]
enum Evidence {
    /// The limit at the other end.
    Presumed,
    /// A reading that may have been taken while the power was still moving.
    Learned,
    /// A reading during a probe.
    Probed,
}

pub(super) struct LimitEstimator {
    /// The charge rating divided by the discharge rating, or 1 if either is zero.
    charge_ratio: f64,
    /// A range of at most this width is a single power.
    min_width: f64,
    range: PowerRange,
    /// Indexed by `End`.
    evidence: [Evidence; 2],
    /// `range`, plus the probes that the battery has followed although they were too small to lift it.
    shown_range: PowerRange,
    /// The range under an earlier fault, which the current one hides and which may outlast it.
    outer_range: PowerRange,
}

impl LimitEstimator {
    pub(super) fn new(nameplate: &Nameplate, min_width: f64) -> Self {
        let [charge, discharge] =
            [nameplate.max_charge, nameplate.max_discharge].map(|power| power.0 as f64);
        Self {
            charge_ratio: if charge.min(discharge) > 0.0 {
                charge / discharge
            } else {
                1.0
            },
            min_width,
            range: PowerRange::UNBOUNDED,
            evidence: [Evidence::Presumed; 2],
            shown_range: PowerRange::UNBOUNDED,
            outer_range: PowerRange::UNBOUNDED,
        }
    }

    pub(super) fn get_learned_range(&self) -> PowerRange {
        self.range
    }

    pub(super) fn get_shown_range(&self) -> PowerRange {
        self.shown_range
    }

    pub(super) fn is_limited(&self) -> bool {
        self.range.lowest.is_finite() || self.range.highest.is_finite()
    }

    pub(super) fn is_stuck(&self) -> bool {
        self.range.highest - self.range.lowest <= self.min_width
    }

    /// Returns the newest range that a derate explains. A stuck battery ignores its setpoint instead.
    fn get_derated_range(&self) -> PowerRange {
        match self.is_stuck() {
            true => self.outer_range,
            false => self.range,
        }
    }

    pub(super) fn get_saved_limits(&self) -> LearnedLimits {
        let range = self.get_derated_range();
        let convert_limit = |power: f64| power.is_finite().then_some(Power(power.abs() as i64));
        LearnedLimits {
            max_charge_w: convert_limit(range.lowest),
            max_discharge_w: convert_limit(range.highest),
            latch: None,
        }
    }

    pub(super) fn restore_limits(&mut self, limits: LearnedLimits) {
        let convert_limit =
            |limit: Option<Power>| limit.map_or(f64::INFINITY, |power| (power.0 as f64).abs());
        self.outer_range = PowerRange {
            lowest: -convert_limit(limits.max_charge_w),
            highest: convert_limit(limits.max_discharge_w),
        };
        self.end_fault();
    }

    /// `is_new_fault` is false if the current limits may stem from the same fault.
    pub(super) fn learn_limit(&mut self, end: End, power: f64, is_new_fault: bool) {
        if is_new_fault {
            self.outer_range = self.get_derated_range();
        }
        let (range, [lowest_evidence, highest_evidence]) = (&mut self.range, &mut self.evidence);
        match end {
            End::Highest if power >= 0.0 && -power * self.charge_ratio > range.lowest => {
                (range.lowest, *lowest_evidence) = (-power * self.charge_ratio, Evidence::Presumed)
            }
            End::Lowest if power <= 0.0 && -power / self.charge_ratio < range.highest => {
                (range.highest, *highest_evidence) =
                    (-power / self.charge_ratio, Evidence::Presumed)
            }
            _ => {}
        }
        self.set_limit(end, power, Evidence::Learned);
    }

    /// Takes a steady reading that is near a limit, where an error can still exceed a small fleet's
    /// tolerance. `resolution` is a step of the power register.
    pub(super) fn refine_limit(&mut self, metered: f64, writes: PowerRange, resolution: f64) {
        let shown = &mut self.shown_range;
        let (end, limit, sign) = if writes.lowest > shown.highest {
            (End::Highest, &mut shown.highest, 1.0)
        } else if writes.highest < shown.lowest {
            (End::Lowest, &mut shown.lowest, -1.0)
        } else {
            return;
        };
        if sign * (metered - *limit) > resolution / 2.0 {
            *limit = metered;
        } else if self.evidence[end as usize] != Evidence::Probed {
            self.set_limit(end, metered, Evidence::Probed);
        }
    }

    /// Takes a probe that the battery has followed.
    pub(super) fn lift_limit(&mut self, end: End) {
        if self.evidence[end as usize] != Evidence::Presumed || self.range.clamp(0.0) != 0.0 {
            return self.end_fault();
        }
        match end {
            End::Lowest => self.range.lowest = self.outer_range.lowest,
            End::Highest => self.range.highest = self.outer_range.highest,
        }
        (self.shown_range, self.evidence[end as usize]) = (self.range, Evidence::Learned);
    }

    pub(super) fn end_fault(&mut self) {
        self.range = std::mem::replace(&mut self.outer_range, PowerRange::UNBOUNDED);
        (self.shown_range, self.evidence) = (self.range, [Evidence::Learned; 2]);
    }

    fn set_limit(&mut self, end: End, power: f64, evidence: Evidence) {
        let range = &mut self.range;
        match end {
            End::Lowest => (range.lowest, range.highest) = (power, range.highest.max(power)),
            End::Highest => (range.lowest, range.highest) = (range.lowest.min(power), power),
        }
        // No derate keeps a battery from 0 W. As a stuck one, it is probed whatever its assignment.
        if self.is_stuck() || self.range.clamp(0.0) != 0.0 {
            self.range = PowerRange::from_point(power);
        }
        (self.shown_range, self.evidence[end as usize]) = (self.range, evidence);
    }
}
