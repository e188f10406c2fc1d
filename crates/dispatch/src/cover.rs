//! Lets fast inverters cover for slow ones.
//!
//! A slow site's curve is flat up to the first knot on each side, so the fast sites take every small
//! command and the fleet responds at their speed. Once a lasting command has moved them away from the mean,
//! they offer nothing there either, and the second knots share it among all sites. No site ever opposes
//! the command for this. `journal/fast-sites-cover.md` has the alternatives.

use crate::SECONDS_PER_POINT_AT_1C;
use crate::balance::BalanceInput;
use crate::device::Device;
use crate::knots::FIRST_SHARE;
use crate::limits::{PowerRange, get_rating};
use crate::offer::{CENTER_KNOT, Curve, KNOT_COUNT};
use crate::timing::LeaseTiming;
use std::time::Duration;

/// An inverter is slow if it needs more than this time, on average, for its share at the first knot.
const MAX_FAST_DELAY_S: f64 = 0.25;
/// The curve changes at this share of the ramp limit. The rest is for moves of the clearing point.
const RAMP_RATE_SHARE: f64 = 0.5;
/// A site can write a ramp about this long in advance. For the rest of its delay it misses the start and
/// the end of the ramp, by at most the second share of its rating.
const KNOWN_TIME_S: f64 = 0.7;
const MAX_LAG_SHARE: f64 = 0.04;
/// The same for a site within the inner band, which has no deadline to meet.
const MAX_IN_BAND_LAG_SHARE: f64 = 0.005;
/// A ramp approaches a limit with this multiple of the time for which the site extrapolates it. Otherwise the limit
/// would clip that site's extrapolation, and those of the others would no longer cancel.
const APPROACH_TIME_COUNT: f64 = 3.0;
/// A slow site takes its share again from this many points before it would start to balance, and all
/// of it from the second distance.
const SHARE_DISTANCES_PERCENT: [f64; 2] = [0.2, 0.05];
/// The second knots are at most this multiple of the site's share of the command from the center, or
/// what its curve may change in this time. The balancing of other sites then asks no long ramp of it, and
/// a small command is split by ramp rate, so that the sites finish together.
const SPAN_SHARE_COUNT: f64 = 3.0;
const SPAN_TIME_S: f64 = 3.0;

/// Returns the time for which a ramp-limited site may count on its ramp in an offer.
///
/// That is the delay from the offer to its effect. The site then ramps at its full rate and still delivers
/// its assignment, so the others cover exactly what it has yet to reach. If they have nothing left to cover
/// with, a further period keeps a late result from slowing the ramp.
pub(crate) fn compute_reach_time(timing: LeaseTiming, is_fleet_saturated: bool) -> Duration {
    let result_delay = timing.period.max(timing.latency);
    // An offer applies for one period, and is blended in over the ramp.
    let mean_lease_delay = (timing.period + timing.get_ramp_duration()) / 2;
    let margin = timing.period * u32::from(is_fleet_saturated);
    result_delay + timing.get_regular_lead() + mean_lease_delay + margin
}

pub(crate) struct SlowInverter {
    /// The rate at which the curve may change, which may be infinite.
    pub max_w_per_s: f64,
    /// The same within the inner band, where the site brakes.
    pub max_in_band_w_per_s: f64,
    /// The time for which the site extrapolates its ramps.
    extrapolation_s: f64,
}

impl SlowInverter {
    /// Returns `None` for a fast inverter. Without commissioning, only a long write interval is known.
    pub(crate) fn detect(device: &Device) -> Option<Self> {
        let ramp_w_per_s = device.get_ramp_rate();
        let share_w = FIRST_SHARE * device.get_nameplate().capacity.0 as f64;
        // A held setpoint is early and then late by half of the write interval.
        let hold_s = device.get_write_interval().as_secs_f64() / 2.0;
        let delay_s = device.get_delay().as_secs_f64() + hold_s;
        let extrapolation_s = (delay_s - KNOWN_TIME_S).max(0.0);
        let late_s = extrapolation_s + hold_s;
        let [max_w_per_s, max_in_band_w_per_s] =
            [MAX_LAG_SHARE, MAX_IN_BAND_LAG_SHARE].map(|share| {
                (RAMP_RATE_SHARE * ramp_w_per_s)
                    .min(share * get_rating(device.get_nameplate()) / late_s)
            });
        (delay_s + share_w / ramp_w_per_s / 2.0 > MAX_FAST_DELAY_S).then_some(Self {
            max_w_per_s,
            max_in_band_w_per_s,
            extrapolation_s,
        })
    }

    /// Shifts `curve` so that its center exceeds `assigned` by no more than the inverter can follow in
    /// `ramp_duration`. A small island clears little of a site's balancing power, and a merge would otherwise
    /// assign all of the rest in one ramp.
    pub(crate) fn limit_unassigned_power(
        &self,
        curve: &mut Curve,
        assigned: f64,
        ramp_duration: Duration,
    ) {
        let centers = PowerRange::from_points([0.0, assigned].into_iter())
            .widen(self.max_w_per_s * ramp_duration.as_secs_f64());
        let shift = centers.clamp(curve[CENTER_KNOT]) - curve[CENTER_KNOT];
        let limits = PowerRange::from_points(curve.iter().copied());
        for power in &mut curve[1..KNOT_COUNT - 1] {
            *power = limits.clamp(*power + shift);
        }
    }

    /// Keeps `curve` within what the inverter can follow in one `period` from `previous`. `range` holds its limits.
    pub(crate) fn limit_change(
        &self,
        curve: &mut Curve,
        previous: &Curve,
        range: PowerRange,
        period: Duration,
        has_deadline: bool,
    ) {
        let rate = if has_deadline {
            self.max_w_per_s
        } else {
            self.max_in_band_w_per_s
        };
        let max_change = rate * period.as_secs_f64();
        let approach_share =
            (period.as_secs_f64() / (APPROACH_TIME_COUNT * self.extrapolation_s)).min(1.0);
        for (power, previous) in curve.iter_mut().zip(previous) {
            let [lowest, highest] = [range.lowest, range.highest].map(|limit| {
                previous + (approach_share * (limit - previous)).clamp(-max_change, max_change)
            });
            *power = power.clamp(lowest.min(*previous), highest.max(*previous));
        }
    }

    /// Moves the first knots to the center, except as far as the site's share keeps it from having to
    /// balance, which would make sites charge each other. Narrows the second knots to what the site can follow.
    pub(crate) fn withdraw_share(
        &self,
        curve: &mut Curve,
        input: &BalanceInput,
        is_balancing: bool,
    ) {
        let [start, end] =
            SHARE_DISTANCES_PERCENT.map(|margin| input.compute_start_distance() - margin);
        let [charge, discharge] = [-1.0, 1.0].map(|sign| {
            let weight = ((sign * input.distance - start) / (end - start)).clamp(0.0, 1.0);
            f64::from(!is_balancing) * weight * 2.0 * FIRST_SHARE * input.capacity
        });
        let center = curve[CENTER_KNOT];
        let share_w = input.mean_speed.abs() * SECONDS_PER_POINT_AT_1C * input.capacity;
        let span_w = (SPAN_SHARE_COUNT * share_w)
            .max(SPAN_TIME_S * self.max_w_per_s)
            .max(charge.max(discharge));
        for (offset, below, above) in [(1, charge, discharge), (2, span_w, span_w)] {
            curve[CENTER_KNOT - offset] = curve[CENTER_KNOT - offset].clamp(center - below, center);
            curve[CENTER_KNOT + offset] = curve[CENTER_KNOT + offset].clamp(center, center + above);
        }
    }
}
