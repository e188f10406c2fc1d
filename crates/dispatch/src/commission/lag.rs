//! Fits a lag of first or second order to the samples of all steps, and tests whether the fit predicts a pulse.

use super::step::POLL_INTERVAL_S;
use nexbridge_types::inverter::SecondOrderLag;
use std::ops::Range;

/// Twice the log-likelihood by which a fit of second order must exceed that of first order.
const SECOND_ORDER_PENALTY: f64 = 6.0;
const INITIAL_DAMPING_RATIO: f64 = 0.8;
/// The search starts with this share of the mean delay as the dead time.
const INITIAL_DEAD_TIME_SHARE: f64 = 0.15;
const ITERATION_COUNT: usize = 12;
/// The largest change in one iteration, that which ends the search, and that by which a derivative is taken. Times are in units of the delay.
const MAX_CHANGE: f64 = 0.2;
const MIN_CHANGE: f64 = 2e-3;
const DERIVATIVE_CHANGE: f64 = 1e-4;
/// Later samples, in units of the mean delay, hold only noise.
const MAX_DELAY_COUNT: f64 = 7.0;
/// The bins in which the residuals are averaged: the end of each in lags after the dead time, and the error that it may
/// have as a share of the step. A pulse ends after 1.1 to 1.6 lags, and only its excess carries an earlier error forward.
const BINS: [(f64, f64); 5] = [
    (0.6, 0.03),
    (1.3, 0.02),
    (2.2, 0.005),
    (3.5, 0.004),
    (6.0, 0.004),
];
/// The smallest steps may lead or trail the model by this share of the mean delay.
const MAX_SMALL_STEP_SHIFT: f64 = 0.08;
/// A bin's mean or that shift may exceed its bound by this multiple of its standard error.
const STANDARD_ERROR_COUNT: f64 = 2.5;

/// A sample at any time of a step.
pub(super) struct ResponsePoint {
    pub time_s: f64,
    /// The part of the step that is complete, and the magnitude of the whole step.
    pub fraction: f64,
    pub size_w: f64,
}

#[derive(Clone, Copy)]
pub(super) enum Lag {
    FirstOrder(f64),
    SecondOrder(SecondOrderLag),
}

/// The dead time and the lag in units of the mean delay, and for the second order the damping ratio.
type Parameters<const COUNT: usize> = [f64; COUNT];

struct Fitter<'a> {
    points: &'a [ResponsePoint],
    noise_w: f64,
    delay_s: f64,
}

/// The sample minus the model, as a share of the step, and the variance of that difference.
#[derive(Clone, Copy)]
struct Residual {
    value: f64,
    variance: f64,
}

/// Returns `None` if the samples contradict both orders, or are too few to show that they do not. `points` are in the order
/// of their times, and `noise_w` is the standard deviation of one.
pub(super) fn fit_lag_model(points: &[ResponsePoint], noise_w: f64, delay_s: f64) -> Option<Lag> {
    let count = points.partition_point(|point| point.time_s < MAX_DELAY_COUNT * delay_s);
    let fitter = Fitter {
        points: &points[..count],
        noise_w,
        delay_s,
    };
    let (dead_time, lag) = (INITIAL_DEAD_TIME_SHARE, 1.0 - INITIAL_DEAD_TIME_SHARE);
    let first = fitter.fit_parameters([dead_time, lag])?;
    let second =
        (fitter.fit_parameters([dead_time, lag, INITIAL_DAMPING_RATIO])).filter(|second| {
            fitter.compute_cost(second) + SECOND_ORDER_PENALTY < fitter.compute_cost(&first)
        });
    let parameters = second.as_ref().map_or(&first[..], |second| second);
    (fitter.is_adequate(parameters) && fitter.holds_for_small_steps(parameters))
        .then(|| fitter.build_lag(parameters))
}

impl Fitter<'_> {
    fn build_lag(&self, parameters: &[f64]) -> Lag {
        let lag_s = parameters[1] * self.delay_s;
        match parameters.get(2) {
            Some(&damping_ratio) => Lag::SecondOrder(SecondOrderLag {
                lag_s,
                damping_ratio,
            }),
            None => Lag::FirstOrder(lag_s),
        }
    }

    /// The register has taken a sample at any time within the poll interval before the reading.
    fn compute_residual(&self, parameters: &[f64], point: &ResponsePoint) -> Residual {
        let elapsed_s = point.time_s - parameters[0] * self.delay_s;
        let lag = self.build_lag(parameters);
        let [earliest, middle, latest] = [1.0, 0.5, 0.0].map(|share| {
            let time_s = (elapsed_s - share * POLL_INTERVAL_S).max(0.0);
            match lag {
                Lag::FirstOrder(lag_s) => -(-time_s / lag_s).exp_m1(),
                Lag::SecondOrder(lag) => lag.compute_step_response(time_s),
            }
        });
        Residual {
            // Simpson's rule gives the mean over the interval.
            value: point.fraction - (earliest + 4.0 * middle + latest) / 6.0,
            variance: (self.noise_w / point.size_w).powi(2) + (latest - earliest).powi(2) / 12.0,
        }
    }

    /// Twice the negative log-likelihood, apart from a constant.
    fn compute_cost(&self, parameters: &[f64]) -> f64 {
        let residuals = self
            .points
            .iter()
            .map(|point| self.compute_residual(parameters, point));
        residuals
            .map(|Residual { value, variance }| value * value / variance + variance.ln())
            .sum()
    }

    /// Weighted least squares by the Gauss-Newton method. Returns `None` if it finds no lag of this order.
    fn fit_parameters<const COUNT: usize>(
        &self,
        mut parameters: Parameters<COUNT>,
    ) -> Option<Parameters<COUNT>> {
        for _ in 0..ITERATION_COUNT {
            let mut equations = NormalEquations::new();
            for point in self.points {
                let residual = self.compute_residual(&parameters, point);
                let gradient: [f64; COUNT] = std::array::from_fn(|index| {
                    let mut changed = parameters;
                    changed[index] += DERIVATIVE_CHANGE;
                    (residual.value - self.compute_residual(&changed, point).value)
                        / DERIVATIVE_CHANGE
                });
                equations.add_sample(gradient, residual);
            }
            let changes = equations.solve_for(equations.vector)?;
            let largest = changes
                .iter()
                .fold(0.0, |largest: f64, change| largest.max(change.abs()));
            for (parameter, change) in parameters.iter_mut().zip(changes) {
                *parameter += change * (MAX_CHANGE / largest).min(1.0);
            }
            parameters[1] = parameters[1].max(MAX_CHANGE);
            if let Some(damping_ratio) = parameters.get_mut(2) {
                let (min, max) = SecondOrderLag::DAMPING_RATIOS.into_inner();
                if *damping_ratio > max {
                    return None;
                }
                *damping_ratio = damping_ratio.max(min);
            }
            if largest < MIN_CHANGE {
                break;
            }
        }
        Some(parameters)
    }

    /// A ramp limit delays only the large steps, and a pulse that suits those would overshoot a small one. This fits the
    /// time shift of the samples as a linear function of their step's size.
    fn holds_for_small_steps(&self, parameters: &[f64]) -> bool {
        let mut shifted = parameters.to_vec();
        shifted[0] += DERIVATIVE_CHANGE;
        let mut equations = NormalEquations::new();
        for point in self.points {
            let residual = self.compute_residual(parameters, point);
            let slope =
                (residual.value - self.compute_residual(&shifted, point).value) / DERIVATIVE_CHANGE;
            equations.add_sample([slope, slope * point.size_w], residual);
        }
        let (Some([shift, _]), Some([variance, _])) = (
            equations.solve_for(equations.vector),
            equations.solve_for([1.0, 0.0]),
        ) else {
            return false;
        };
        variance.sqrt() <= MAX_SMALL_STEP_SHIFT
            && !exceeds_bound(shift, variance.sqrt(), MAX_SMALL_STEP_SHIFT)
    }

    /// Whether the samples of every bin agree with the model, and are precise enough to show an error that matters.
    fn is_adequate(&self, parameters: &[f64]) -> bool {
        let mut start = 0.0;
        BINS.into_iter().all(|(end, max_error)| {
            let start = std::mem::replace(&mut start, end);
            let (_, standard_error) = self.average_residuals(parameters, start..end);
            // An error that changes its sign could cancel in a whole bin.
            let middle = start.midpoint(end);
            standard_error <= max_error
                && [start..middle, middle..end, start..end]
                    .into_iter()
                    .all(|range| {
                        let (mean, standard_error) = self.average_residuals(parameters, range);
                        !exceeds_bound(mean, standard_error, max_error)
                    })
        })
    }

    /// Returns the weighted mean of the residuals within `range`, in lags after the dead time, and its standard error.
    fn average_residuals(&self, parameters: &[f64], range: Range<f64>) -> (f64, f64) {
        let (mut sum, mut weight) = (0.0, 0.0);
        for point in self.points {
            // A sample that may precede the movement would outweigh those during it.
            let elapsed = (point.time_s - POLL_INTERVAL_S) / self.delay_s - parameters[0];
            if range.contains(&(elapsed / parameters[1])) {
                let Residual { value, variance } = self.compute_residual(parameters, point);
                (sum, weight) = (sum + value / variance, weight + variance.recip());
            }
        }
        (sum / weight, f64::sqrt(weight).recip())
    }
}

fn exceeds_bound(estimate: f64, standard_error: f64, bound: f64) -> bool {
    estimate.abs() > bound + STANDARD_ERROR_COUNT * standard_error
}

/// Those of a weighted least-squares problem.
struct NormalEquations<const COUNT: usize> {
    matrix: [[f64; COUNT]; COUNT],
    vector: [f64; COUNT],
}

impl<const COUNT: usize> NormalEquations<COUNT> {
    fn new() -> Self {
        Self {
            matrix: [[0.0; COUNT]; COUNT],
            vector: [0.0; COUNT],
        }
    }

    fn add_sample(&mut self, gradient: [f64; COUNT], Residual { value, variance }: Residual) {
        for (row, row_slope) in gradient.into_iter().enumerate() {
            self.vector[row] += row_slope * value / variance;
            for (entry, slope) in self.matrix[row].iter_mut().zip(gradient) {
                *entry += row_slope * slope / variance;
            }
        }
    }

    /// Gauss-Jordan elimination, which needs no pivoting for a positive definite matrix. Returns `None` if it is singular.
    fn solve_for(&self, mut vector: [f64; COUNT]) -> Option<[f64; COUNT]> {
        let mut matrix = self.matrix;
        for pivot in 0..COUNT {
            let pivot_row = matrix[pivot];
            for row in (0..COUNT).filter(|row| *row != pivot) {
                let factor = matrix[row][pivot] / pivot_row[pivot];
                vector[row] -= factor * vector[pivot];
                for (entry, pivot_entry) in matrix[row].iter_mut().zip(pivot_row) {
                    *entry -= factor * pivot_entry;
                }
            }
        }
        let solution: [f64; COUNT] =
            std::array::from_fn(|index| vector[index] / matrix[index][index]);
        solution
            .iter()
            .all(|value| value.is_finite())
            .then_some(solution)
    }
}
