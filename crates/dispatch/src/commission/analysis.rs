//! Derives an inverter's profile from the readings of the test steps.

use super::lag::{Lag, ResponsePoint, fit_lag_model};
use super::step::{POLL_INTERVAL_S, Register, Step, estimate_noise};
use nexbridge_types::Power;
use nexbridge_types::inverter::{InverterProfile, Overshoot};

/// Covers steps beyond those of the test, and a busier host.
const SETTLING_FACTOR: f64 = 1.25;
/// The part of a step whose samples give its dynamics. It has risen at the middle value.
const FIT_FRACTIONS: [f64; 3] = [0.05, 0.6, 0.95];
/// A power that is short of the fitted line by less than this share is no limit.
const MIN_LIMIT_SHORTFALL: f64 = 0.01;
const MIN_FIT_POINT_COUNT: usize = 4;
/// A sample within this multiple of the noise is settled. The estimator's margin is the same.
const SETTLED_NOISE_COUNT: f64 = 6.0;
/// A second-order lag that overshoots by 1% or more peaks within this multiple of the time in which it
/// passes the middle one of `FIT_FRACTIONS`.
const MAX_PEAK_RISE_TIME_COUNT: f64 = 3.0;

/// That of a second-order lag with a damping ratio of 0.4, as a share of the step.
const MAX_OVERSHOOT_SHARE: f64 = 0.25;

/// A least-squares fit of `y = intercept + slope * x`.
struct Line {
    intercept: f64,
    slope: f64,
    slope_error: f64,
    /// The root mean square of the residuals.
    residual: f64,
}

impl Line {
    /// Returns `None` unless `points` has two different values of `x`.
    fn fit(points: impl Iterator<Item = (f64, f64)> + Clone) -> Option<Self> {
        let count = points.clone().count() as f64;
        let compute_mean = |get_term: &dyn Fn(f64, f64) -> f64| {
            points.clone().map(|(x, y)| get_term(x, y)).sum::<f64>() / count
        };
        let (mean_x, mean_y) = (compute_mean(&|x, _| x), compute_mean(&|_, y| y));
        let variance = compute_mean(&|x, _| (x - mean_x).powi(2));
        let slope = compute_mean(&|x, y| (x - mean_x) * (y - mean_y)) / variance;
        let intercept = mean_y - slope * mean_x;
        let residual = compute_mean(&|x, y| (y - intercept - slope * x).powi(2)).sqrt();
        slope.is_finite().then(|| Self {
            intercept,
            slope,
            slope_error: residual / (variance * (count - 2.0)).sqrt(),
            residual,
        })
    }

    fn evaluate(&self, x: f64) -> f64 {
        self.intercept + self.slope * x
    }
}

/// A sample during a step's transient.
#[derive(Clone, Copy)]
struct Progress {
    time_s: f64,
    /// The part of the step that is complete, and the same in W.
    fraction: f64,
    distance_w: f64,
}

/// Returns `None` if no larger setpoint yielded more power. `rating_w` is the larger rating.
pub(super) fn build_profile(
    steps: &[Step],
    register: &Register,
    rating_w: f64,
) -> Option<InverterProfile> {
    // A register that only alternates between two values has no noise beyond its rounding.
    let noise_w = (estimate_noise(steps).powi(2) - register.step_w.powi(2) / 2.0)
        .max(0.0)
        .sqrt();
    let register = &Register {
        noise_w,
        ..*register
    };
    let line = fit_steady_state(steps, register)?;
    let [max_charge_w, max_discharge_w] =
        [-1.0, 1.0].map(|sign| find_limit(steps, register, &line, sign));
    let mean_delay_s = measure_delay(steps, register);
    // The rating clips the overshoot of a step that ends near it, and no linear model then fits.
    let is_linear = |size_w: f64, final_w: f64| {
        size_w > 2.0 * register.get_threshold_w()
            && final_w.abs() + MAX_OVERSHOOT_SHARE * size_w <= rating_w
    };
    let points = pool_responses(steps, is_linear);
    let lag = fit_lag_model(&points, noise_w.hypot(register.step_w), mean_delay_s);
    let progress = list_progress(steps, register);
    let ramp_fit = fit_progress(progress.iter(), |point| point.distance_w).filter(|ramp| {
        lag.is_none()
            && ramp.slope > 3.0 * ramp.slope_error
            && fit_lag(progress.iter()).is_none_or(|line| ramp.residual < line.residual)
    });
    let ramp_w_per_s = ramp_fit.as_ref().map(|ramp| ramp.slope.recip());
    let delay_s = (ramp_fit.as_ref()).map_or(mean_delay_s, |ramp| ramp.intercept.max(0.0));
    let settling_time_s =
        measure_settling_time(steps, register, ramp_w_per_s).max(delay_s + register.refresh_s);
    let (first_order_lag_s, second_order_lag) = match lag {
        Some(Lag::FirstOrder(lag_s)) => (Some(lag_s), None),
        Some(Lag::SecondOrder(lag)) => (None, Some(lag)),
        None => (None, None),
    };
    Some(InverterProfile {
        gain: line.slope,
        offset_w: line.intercept,
        noise_w,
        refresh_s: register.refresh_s,
        delay_s,
        settling_time_s: SETTLING_FACTOR * settling_time_s,
        ramp_w_per_s,
        first_order_lag_s,
        second_order_lag,
        overshoot: measure_overshoot(steps, register)
            .filter(|_| first_order_lag_s.is_none() && ramp_fit.is_none()),
        max_charge_w: max_charge_w.filter(|limit| (limit.0 as f64) < rating_w),
        max_discharge_w: max_discharge_w.filter(|limit| (limit.0 as f64) < rating_w),
        revert_timer: None,
        request_interval_s: 0.0,
    })
}

/// Fits the setpoints that no limit has clipped: those that a larger one exceeded.
fn fit_steady_state(steps: &[Step], register: &Register) -> Option<Line> {
    let is_exceeded = |step: &Step, sign: f64| {
        let power_w = step.compute_settled_power();
        steps.iter().any(|other| {
            sign * (other.setpoint_w - step.setpoint_w) > 0.0
                && sign * (other.compute_settled_power() - power_w)
                    > register.get_threshold_w() / 2.0
        })
    };
    let unclipped = (steps.iter()).filter(|step| is_exceeded(step, 1.0) && is_exceeded(step, -1.0));
    let points: Vec<_> = unclipped
        .flat_map(|step| {
            (step.get_plateau().iter()).map(|sample| (step.setpoint_w, sample.power_w))
        })
        .collect();
    let mut line = Line::fit(points.iter().copied())?;
    // An exact device gets exact setpoints, instead of a fit of the register's rounding.
    if points
        .iter()
        .all(|(setpoint_w, power_w)| (power_w - setpoint_w).abs() <= register.step_w)
    {
        (line.intercept, line.slope) = (0.0, 1.0);
    }
    Some(line)
}

/// Returns the magnitude of the power at the largest setpoint of `sign`, if it is short of `line`.
fn find_limit(steps: &[Step], register: &Register, line: &Line, sign: f64) -> Option<Power> {
    let largest = (steps.iter().filter(|step| sign * step.setpoint_w > 0.0))
        .max_by(|left, right| left.setpoint_w.abs().total_cmp(&right.setpoint_w.abs()))?;
    let magnitude_w = sign * largest.compute_settled_power();
    // A device with a gain above 1 may stop at its rating.
    let expected_w = (sign * line.evaluate(largest.setpoint_w)).min(largest.setpoint_w.abs());
    let threshold_w = (MIN_LIMIT_SHORTFALL * expected_w).max(register.get_threshold_w() / 2.0);
    (magnitude_w < expected_w - threshold_w).then_some(Power(magnitude_w.max(0.0) as i64))
}

/// Yields each step after the first with its initial and its settled power.
fn list_transitions(steps: &[Step]) -> impl Iterator<Item = (&Step, f64, f64)> {
    (steps.windows(2)).map(|pair| {
        let [initial_w, final_w] = [&pair[0], &pair[1]].map(Step::compute_settled_power);
        (&pair[1], initial_w, final_w)
    })
}

/// Returns the samples that are clear of the noise at both ends of their steps.
fn list_progress(steps: &[Step], register: &Register) -> Vec<Progress> {
    let threshold_w = register.get_threshold_w();
    let points = list_transitions(steps).flat_map(|(step, initial_w, final_w)| {
        step.get_transient().iter().filter_map(move |sample| {
            let distance_w = (sample.power_w - initial_w).abs();
            let fraction = (sample.power_w - initial_w) / (final_w - initial_w);
            let is_usable = (FIT_FRACTIONS[0]..=FIT_FRACTIONS[2]).contains(&fraction)
                && distance_w.min((final_w - sample.power_w).abs()) > threshold_w;
            is_usable.then_some(Progress {
                time_s: sample.time_s,
                fraction,
                distance_w,
            })
        })
    });
    points.collect()
}

/// Fits the time as a linear function of `get_x`.
fn fit_progress<'a>(
    points: impl Iterator<Item = &'a Progress> + Clone,
    get_x: fn(&Progress) -> f64,
) -> Option<Line> {
    (points.clone().count() >= MIN_FIT_POINT_COUNT)
        .then(|| Line::fit(points.map(|point| (get_x(point), point.time_s))))?
}

/// For a first-order lag, the slope is the time constant and the intercept is the dead time.
fn fit_lag<'a>(points: impl Iterator<Item = &'a Progress> + Clone) -> Option<Line> {
    fit_progress(points, |point| -(-point.fraction).ln_1p())
}

/// Returns the samples of the steps whose size and final power pass `is_included`, in time order. Each step meets the
/// register's refresh at another phase, so together they resolve a response that is shorter than its period.
fn pool_responses(steps: &[Step], is_included: impl Fn(f64, f64) -> bool) -> Vec<ResponsePoint> {
    let mut points = Vec::new();
    for (step, initial_w, final_w) in list_transitions(steps) {
        let size_w = (final_w - initial_w).abs();
        if is_included(size_w, final_w) {
            points.extend(step.samples[1..].iter().map(|sample| ResponsePoint {
                time_s: sample.time_s,
                fraction: (sample.power_w - initial_w) / (final_w - initial_w),
                size_w,
            }));
        }
    }
    points.sort_by(|left, right| left.time_s.total_cmp(&right.time_s));
    points
}

/// Returns the largest overshoot that noise does not explain.
fn measure_overshoot(steps: &[Step], register: &Register) -> Option<Overshoot> {
    let threshold_w = compute_settled_threshold_w(register);
    // In a smaller step, noise can hide the start of the movement.
    let min_size_w = threshold_w / 2.0 / FIT_FRACTIONS[0];
    let points = pool_responses(steps, |size_w, _| size_w > min_size_w);
    let risen = (points.iter()).find(|point| point.fraction > FIT_FRACTIONS[1])?;
    let max_time_s = MAX_PEAK_RISE_TIME_COUNT * risen.time_s;
    let (mut dead_time_s, mut peak) = (0.0, None::<(f64, f64)>);
    for point in points.iter().take_while(|point| point.time_s <= max_time_s) {
        let share = point.fraction - 1.0;
        if point.fraction < FIT_FRACTIONS[0] {
            dead_time_s = point.time_s;
        } else if share * point.size_w > threshold_w
            && peak.is_none_or(|(largest, _)| share > largest)
        {
            peak = Some((share, point.time_s));
        }
    }
    let (share, time_s) = peak?;
    Some(Overshoot {
        share: share.min(1.0),
        peak_time_s: (time_s - dead_time_s).clamp(0.0, InverterProfile::MAX_SETTLING_TIME_S),
    })
}

/// Returns the largest distance of a settled sample from the mean of its plateau. That mean and the noise are
/// estimates from few samples.
fn compute_settled_threshold_w(register: &Register) -> f64 {
    SETTLED_NOISE_COUNT * register.noise_w + register.step_w / 2.0
}

/// Returns the area between a unit step and its response. That is the time by which the power trails a ramp,
/// whatever the order of the lag.
fn measure_delay(steps: &[Step], register: &Register) -> f64 {
    let points = pool_responses(steps, |size_w, _| size_w > 2.0 * register.get_threshold_w());
    let Some(first) = points.first() else {
        return 0.0;
    };
    // A register without noise has no samples during the dead time, whose last refresh precedes `first` by about
    // the mean spacing of the points.
    let gap_s = (register.refresh_s / (steps.len() - 1) as f64).min(first.time_s);
    let mut area_s = first.time_s - gap_s * first.fraction / 2.0;
    // The points after the first settled one would add only their noise.
    let threshold_w = compute_settled_threshold_w(register);
    let unsettled_count = (points.iter())
        .rposition(|point| (1.0 - point.fraction).abs() * point.size_w > threshold_w)
        .map_or(0, |index| index + 1);
    for pair in points.windows(2).take(unsettled_count) {
        let fraction = pair[0].fraction.midpoint(pair[1].fraction);
        area_s += (pair[1].time_s - pair[0].time_s) * (1.0 - fraction);
    }
    // A sample is seen half a poll interval late, on average.
    (area_s - POLL_INTERVAL_S / 2.0).max(0.0)
}

/// Returns the latest time at which the readings of a step settled. The steps may have missed the least
/// favorable phase of the refresh.
fn measure_settling_time(steps: &[Step], register: &Register, ramp_w_per_s: Option<f64>) -> f64 {
    let threshold_w = compute_settled_threshold_w(register);
    let times_s = list_transitions(steps).map(|(step, initial_w, final_w)| {
        let last_index = (step.samples[..=step.get_transient().len()].iter())
            .rposition(|sample| (sample.power_w - final_w).abs() > threshold_w);
        let settled_at_s = (last_index.and_then(|index| step.samples.get(index + 1)))
            .map_or(0.0, |sample| sample.time_s);
        settled_at_s - ramp_w_per_s.map_or(0.0, |rate| (final_w - initial_w).abs() / rate)
    });
    times_s.fold(0.0, f64::max) + register.refresh_s / 2.0
}
