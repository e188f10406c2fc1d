//! Hands the power of a retiring site over to the others.
//!
//! Its ratings of 0 W are no limit of the battery. Its offers fall as fast as its inverter can follow, and it keeps
//! the leases of its earlier offers, on which the others rely. Its power only falls meanwhile, because settlement
//! takes an idle reading of a retiring site as the end of its energy.

use super::Controller;
use crate::cover::SlowInverter;
use crate::offer::{Curve, KNOT_COUNT};
use nexbridge_types::{Instant, Nameplate, Power};
use std::time::Duration;

/// Bounds the handover while an initiator renews an old result.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(10);
/// With that timeout, it is within the minute that `fleet retire` allows.
const MAX_RAMP_TIME_S: f64 = 40.0;

#[derive(Clone, Copy)]
pub(super) struct Retirement {
    /// Applies at the end of the handover.
    nameplate: Nameplate,
    initial_power: Power,
    /// The time in which the offers fall from `initial_power` to 0 W, and its end.
    ramp_time: Duration,
    ramp_end: Instant,
}

impl Retirement {
    /// Only an outer knot is 0 W before the ramp's end, so that the site can still idle with its component.
    /// The site's power cannot rise again, so it offers at most `assigned`.
    pub(super) fn build_curve(&self, now: Instant, assigned: Power) -> Curve {
        if now >= self.ramp_end {
            return [0.0; KNOT_COUNT];
        }
        let power =
            self.initial_power.0 as f64 * (self.ramp_end - now).div_duration_f64(self.ramp_time);
        let power = clamp_toward_zero(Power(power.round() as i64), assigned).0 as f64;
        let mut curve = [power; KNOT_COUNT];
        (curve[0], curve[KNOT_COUNT - 1]) = (power.min(0.0), power.max(0.0));
        curve
    }
}

fn clamp_toward_zero(power: Power, bound: Power) -> Power {
    power.clamp(bound.min(Power::ZERO), bound.max(Power::ZERO))
}

impl Controller {
    /// Like [`Self::set_nameplate`], but `nameplate` applies once the site's assignment has fallen to 0 W.
    pub fn begin_retirement(&mut self, now: Instant, nameplate: Nameplate) {
        let ramp_time = SlowInverter::detect(&self.device).map_or(Duration::ZERO, |inverter| {
            let time_s = self.assigned.0.abs() as f64 / inverter.max_w_per_s;
            Duration::from_secs_f64(time_s.min(MAX_RAMP_TIME_S))
        });
        self.retirement = Some(Retirement {
            nameplate,
            ramp_time,
            ramp_end: now + ramp_time,
            initial_power: self.assigned,
        });
    }

    /// Returns the part of `assigned` that the site may write, and ends a handover that is complete or overdue.
    pub(super) fn advance_retirement(&mut self, now: Instant, assigned: Power) -> Power {
        let Some(retirement) = self.retirement else {
            return assigned;
        };
        let assigned = clamp_toward_zero(assigned, self.assigned);
        if assigned != Power::ZERO && now < retirement.ramp_end + HANDOVER_TIMEOUT {
            return assigned;
        }
        self.set_nameplate(retirement.nameplate);
        Power::ZERO
    }

    /// Returns the part of `assigned` that any write since the start of a retirement can have had.
    pub(super) fn limit_past_power(&self, assigned: Power) -> Power {
        (self.retirement).map_or(assigned, |retirement| {
            clamp_toward_zero(assigned, retirement.initial_power)
        })
    }
}
