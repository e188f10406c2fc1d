//! What the status's stored energy, and the recovery that follows from it, add to a member's totals.

use super::Estimator;
use super::visit::Visit;

pub const ESTIMATOR: Estimator = Estimator {
    name: "stored energy in the status",
    time_index: 1,
    list_features: |visit| list_features(visit, visit.figure_steps),
};

/// It reads a figure that is the batteries' true stored energy, without rounding or hiding, and must then miss the goal.
pub const CONTROL: Estimator = Estimator {
    name: "control: a figure that leaks",
    time_index: 1,
    list_features: |visit| list_features(visit, visit.leaked_figure_steps),
};

/// The figure's steps as the site joins and as it leaves, and their differences from those of the exact lane.
pub fn list_features(visit: &Visit, steps: [f64; 2]) -> Vec<f64> {
    let differences = [0, 1].map(|index| steps[index] - visit.stored_steps[index]);
    [&[visit.direction][..], &steps, &differences].concat()
}
