//! The curve that a site would offer if it could change its power at once.
//!
//! The inner knots decide which sites yield when the command, or the other sites' balancing, needs more
//! power than the center knots sum to. `journal/balancing-law.md` has the measurements behind the constants.

use crate::SECONDS_PER_POINT_AT_1C;
use crate::balance::*;
use crate::lease::Lease;
use crate::limits::PowerRange;
use crate::offer::{Curve, KNOT_COUNT};
use nexbridge_types::Power;

/// In a balanced fleet, the share of the command at the two inner knots of each side, in W per Wh.
pub(crate) const FIRST_SHARE: f64 = 0.0625;
const SECOND_SHARE: f64 = 0.25;
/// At this distance a site's share doubles toward the mean and vanishes away from it.
const SHARE_WEIGHT_DISTANCE_PERCENT: f64 = 0.5;
/// From this share of unbalanced sites, the inner knots hold spare power instead of shares.
const FULL_SPARE_UNBALANCED_SHARE: f64 = 0.25;
/// The time constant with which a site moves to the first knot's end distance while the deadline is near.
const SPARE_TIME_S: f64 = 24.0;
/// The same for the stretch between the two end distances, where the offset may put a site outside the band.
const RISKY_SPARE_TIME_S: f64 = 60.0;
/// The same toward the mean at the second knot, where a site all but stops balancing.
const SLOW_APPROACH_TIME_S: f64 = 240.0;
/// Beyond its safe distance a site may be at the edge of the band, so it moves outward only to serve the
/// command: with at most this multiple of its capacity share.
const MAX_OUTWARD_SHARE: f64 = 2.0;
/// Beside blocked sites, the second knot holds this multiple of a site's share of the command among the free ones. It
/// falls by a factor of e for each of these distances by which the site is ahead of the mean.
const FREE_SHARE_GAIN: f64 = 3.0;
const FREE_SHARE_DISTANCE_PERCENT: f64 = 5.0;
/// The end distances of the two inner knots fall by this many points per unit of the logarithm of the
/// mean capacity over the site's own, because the same energy moves a small site further.
const SIZE_WEIGHTS_PERCENT: [f64; 2] = [0.25, 0.5];
/// From this multiple of the mean time to the band, a site is an outlier even near the band.
const MIN_OUTLIER_TIME_RATIO: f64 = 1.5;
/// A site expects to brake at this multiple of the rate that it can count on.
const EXPECTED_SLEW_GAIN: f64 = 2.0;

/// Returns the curve for the balancing power `bias`, whose outer knots are the ends of `outer_range`.
pub(crate) fn build_curve(input: &BalanceInput, bias: f64, outer_range: PowerRange) -> Curve {
    let [[charge, deep_charge], [discharge, deep_discharge]] = [-1.0, 1.0].map(|sign| {
        compute_inner_knots(input, sign * bias, sign).map(|power| input.range.clamp(sign * power))
    });
    [
        outer_range.lowest,
        deep_charge,
        charge,
        input.range.clamp(bias),
        discharge,
        deep_discharge,
        outer_range.highest,
    ]
}

/// `bias` and the returned powers are positive in the direction of `sign`.
fn compute_inner_knots(input: &BalanceInput, bias: f64, sign: f64) -> [f64; 2] {
    let lead = input.distance * sign;
    let feedback = (lead / SHARE_WEIGHT_DISTANCE_PERCENT).clamp(-1.0, 1.0);
    let shares = [
        bias + input.capacity * FIRST_SHARE * (1.0 + feedback),
        bias.max(0.0) + input.capacity * SECOND_SHARE * (1.0 + feedback / 2.0),
    ];
    let [first_spare, second_spare] = compute_spare_powers(input, sign);
    let (spares, protection) = if lead < 0.0 {
        (
            [first_spare.max(bias), second_spare],
            compute_protection(input),
        )
    } else {
        ([first_spare.max(bias), second_spare.max(shares[1])], 0.0)
    };
    let weight = (input.unbalanced_share / FULL_SPARE_UNBALANCED_SHARE).min(1.0);
    let [first, second] = [0, 1].map(|index| {
        let power = interpolate(shares[index], spares[index], weight);
        interpolate(power, shares[0], protection)
    });
    let second = compute_free_share(input, sign).map_or(second, |share| second.max(share));
    [
        first,
        second.max(first).max(-compute_max_retained_power(input)),
    ]
}

/// Returns the least power of the second knot in the direction of `sign`, if that is the command's and sites are blocked.
///
/// Blocked sites hold the mean back, so the others are all on one side of it and would yield at that knot. Beyond it they
/// would share the command by their ratings, and the fastest would reach their limits first.
fn compute_free_share(input: &BalanceInput, sign: f64) -> Option<f64> {
    let share = sign * input.mean_speed * SECONDS_PER_POINT_AT_1C * input.capacity;
    // A difference of levels has the same effect however far the blocked sites have moved the mean.
    let weight = (sign * input.distance / FREE_SHARE_DISTANCE_PERCENT).exp();
    (share > 0.0 && (f64::MIN_POSITIVE..1.0).contains(&input.blocked_share))
        .then(|| FREE_SHARE_GAIN * share * weight / (1.0 - input.blocked_share))
}

/// Returns the balancing power that a site may keep at the second knot. Beyond that knot every site moves toward
/// its limit, wherever it is in the band. A site that may be in the band therefore keeps only what the command
/// or the other sites' inner knots absorb.
fn compute_max_retained_power(input: &BalanceInput) -> f64 {
    let Some(absorbable_power) = input.absorbable_power else {
        return f64::INFINITY;
    };
    let max_error = BAND_PERCENT - input.compute_safe_distance();
    let certainty = (input.distance.abs() - BAND_PERCENT - max_error).clamp(0.0, 1.0);
    let share = input.mean_speed.abs() * input.capacity * SECONDS_PER_POINT_AT_1C;
    share.max(absorbable_power) + certainty * input.range.get_limit(input.distance)
}

/// Returns the power in the direction of `sign` that a site has kept at the opposite second knot of `lease`, plus
/// its capacity share of what the fleet could still absorb at that knot. Each site gives up the whole of a deficit.
pub(crate) fn compute_absorbable_power(
    lease: &Lease,
    command: Power,
    capacity: f64,
    sign: f64,
) -> f64 {
    let totals = &lease.totals;
    let knot = if sign > 0.0 { 1 } else { KNOT_COUNT - 2 };
    let own_power = sign * totals.unit.decode(lease.offer.lanes[knot]) as f64;
    let slack = sign * (lease.get_target(command).0 as f64 - totals.get_curve()[knot]);
    own_power + slack.min(slack * capacity / totals.get_in_service_capacity())
}

/// Returns the powers, positive in the direction of `sign`, that move the site to each inner knot's end
/// distance on the side of the mean that this direction leads to.
fn compute_spare_powers(input: &BalanceInput, sign: f64) -> [f64; 2] {
    let smallness = (input.mean_capacity / input.capacity).ln().clamp(-1.0, 1.0);
    let slowdown = (input.get_deadline_s() / MIN_DEADLINE_S).max(1.0);
    let deceleration = EXPECTED_SLEW_GAIN * input.convert_to_speed(input.slew_rate);
    let first_distance = INNER_BAND_PERCENT.midpoint(input.compute_safe_distance());
    let first_room = input.distance * sign + first_distance - SIZE_WEIGHTS_PERCENT[0] * smallness;
    let second_room = input.distance * sign + BAND_PERCENT - SIZE_WEIGHTS_PERCENT[1] * smallness;
    let second_speed = if second_room < 0.0 {
        second_room / SLOW_APPROACH_TIME_S
    } else {
        let inner_room = first_room.clamp(0.0, second_room);
        inner_room / SPARE_TIME_S + (second_room - inner_room) / RISKY_SPARE_TIME_S
    };
    let compute_braking_speed = |room: f64| (2.0 * deceleration * room.max(0.0)).sqrt();
    let safe_room = (input.distance * sign + input.compute_safe_distance()).max(0.0);
    // Beside blocked sites the fleet can clear against the command for good. Moving outward then serves nothing,
    // and a site keeps its distance only if it follows the mean.
    let command_speed = match input.absorbable_power {
        Some(_) if sign * input.mean_speed < 0.0 => sign * input.mean_speed,
        _ => MAX_OUTWARD_SHARE * input.mean_speed.abs(),
    };
    let max_speed =
        (safe_room / SPARE_TIME_S).min(compute_braking_speed(safe_room)) + command_speed;
    [
        (first_room, first_room / SPARE_TIME_S),
        (second_room, second_speed),
    ]
    .map(|(room, speed)| {
        let speed = (speed / slowdown)
            .min(compute_braking_speed(room))
            .min(max_speed);
        (speed * input.capacity * SECONDS_PER_POINT_AT_1C)
            .clamp(-input.range.get_limit(-sign), input.range.get_limit(sign))
    })
}

/// Returns 1 for a site that must keep its balancing power up to the second knot: it is among the
/// slowest to reach the band, by more than its offset can explain.
fn compute_protection(input: &BalanceInput) -> f64 {
    let relative_time = input.compute_max_time_to_band_s() / input.mean_time_to_band_s.max(1.0);
    let certainty =
        (input.distance.abs() - OUTER_BAND_PERCENT).max(relative_time - MIN_OUTLIER_TIME_RATIO);
    (2.0 * relative_time - 1.0).clamp(0.0, 1.0) * certainty.clamp(0.0, 1.0)
}

fn interpolate(from: f64, to: f64, weight: f64) -> f64 {
    from + weight * (to - from)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn site_beyond_its_safe_distance_moves_outward_only_to_serve_the_command() {
        let range = PowerRange::from_points([-2e6, 2e6].into_iter());
        for (command_c_rate, expected) in [(0.0, 0.0), (0.01, -40_000.0)] {
            // With an offset of -0.75 points, this site is at the edge of the band.
            let input = BalanceInput {
                capacity: 2e6,
                mean_capacity: 2e6,
                distance: 1.25,
                mean_speed: command_c_rate / SECONDS_PER_POINT_AT_1C,
                range,
                fleet_capacity: 12e6,
                effective_site_count: 6.0,
                absorbable_power: None,
                mean_time_to_band_s: 60.0,
                unbalanced_share: 1.0,
                blocked_share: 0.0,
                is_level_precise: true,
                elapsed_s: 10.0,
                slew_rate: 1e5,
                braking_rate: 1e5,
            };
            let lowest_inner_power = build_curve(&input, 1e6, range)[1];
            assert!(
                (lowest_inner_power - expected).abs() < 1.0,
                "{lowest_inner_power} W, expected {expected} W"
            );
        }
    }
}
