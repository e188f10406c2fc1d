//! Ridge regression with nested cross-validation, in which a fleet is never split between folds.

use nalgebra::{DMatrix, DVector};
use std::ops::Range;

pub const FOLD_COUNT: usize = 5;
/// Penalties per training row, for features of unit variance.
const PENALTIES: [f64; 6] = [1e-6, 1e-3, 0.03, 0.3, 3.0, 30.0];

/// The rows of each fleet. Consecutive fleets form a fold.
pub struct Folds {
    fleets: Vec<Range<usize>>,
}

impl Folds {
    /// # Panics
    /// If there are fewer than [`FOLD_COUNT`] fleets.
    pub fn new(row_counts: impl Iterator<Item = usize>) -> Self {
        let fleets: Vec<_> = row_counts
            .scan(0, |start, count| {
                *start += count;
                Some(*start - count..*start)
            })
            .collect();
        assert!(fleets.len() >= FOLD_COUNT, "each fold needs a fleet");
        Self { fleets }
    }

    fn get_fleets(&self, fold: usize) -> &[Range<usize>] {
        let get_start = |fold| fold * self.fleets.len() / FOLD_COUNT;
        &self.fleets[get_start(fold)..get_start(fold + 1)]
    }

    pub fn get_rows(&self, fold: usize) -> Range<usize> {
        let fleets = self.get_fleets(fold);
        fleets[0].start..fleets[fleets.len() - 1].end
    }

    /// Predicts `targets` for every row from `columns`, without reading the targets of `test_fold`.
    ///
    /// The prediction is zero unless validation shows a gain of more than one standard error, so
    /// that useless features cost an estimator nothing.
    pub fn fit_and_predict(
        &self,
        columns: &[&DVector<f64>],
        targets: &DVector<f64>,
        test_fold: usize,
    ) -> DVector<f64> {
        let features = standardize_columns(columns, targets.len());
        let width = features.ncols();
        let training_folds = || (0..FOLD_COUNT).filter(|fold| *fold != test_fold);
        let moments: Vec<_> = training_folds()
            .map(|fold| {
                let rows = self.get_rows(fold);
                let block = features.rows_range(rows.clone());
                let transposed = block.transpose();
                let products = &transposed * targets.rows_range(rows);
                (fold, transposed * block, products)
            })
            .collect();
        let solve_weights = |penalty: f64, validation_fold: usize| {
            let mut gram = DMatrix::identity(width, width) * penalty * targets.len() as f64;
            let mut products = DVector::zeros(width);
            for moment in moments.iter().filter(|moment| moment.0 != validation_fold) {
                gram += &moment.1;
                products += &moment.2;
            }
            let factors = gram
                .cholesky()
                .expect("a penalized Gram matrix is definite");
            factors.solve(&products)
        };
        let validate_penalty = |penalty: f64| {
            let (mut gain, mut variance) = (0.0, 0.0);
            for fold in training_folds() {
                let weights = solve_weights(penalty, fold);
                for rows in self.get_fleets(fold) {
                    let expected = targets.rows_range(rows.clone());
                    let errors = features.rows_range(rows.clone()) * &weights - expected;
                    let fleet_gain = expected.norm_squared() - errors.norm_squared();
                    gain += fleet_gain;
                    variance += fleet_gain * fleet_gain;
                }
            }
            (gain > f64::sqrt(variance)).then_some((penalty, gain))
        };
        (PENALTIES.into_iter().filter_map(validate_penalty))
            .max_by(|left, right| left.1.total_cmp(&right.1))
            .map_or(DVector::zeros(targets.len()), |(penalty, _)| {
                &features * solve_weights(penalty, test_fold)
            })
    }
}

/// Returns the columns with zero mean and unit variance, after a column of ones.
fn standardize_columns(columns: &[&DVector<f64>], row_count: usize) -> DMatrix<f64> {
    let mut features = DMatrix::from_element(row_count, columns.len() + 1, 1.0);
    for (index, column) in columns.iter().enumerate() {
        let centered = column.add_scalar(-column.mean());
        let deviation = centered.norm() / (row_count as f64).sqrt();
        features.set_column(index + 1, &(centered / deviation.max(1e-12)));
    }
    features
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng};

    const ROW_COUNT: usize = 5000;

    fn build_noise(seed: u64) -> DVector<f64> {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        DVector::from_fn(ROW_COUNT, |_, _| rng.random_range(-1.0..1.0))
    }

    fn build_folds() -> Folds {
        Folds::new(std::iter::repeat_n(ROW_COUNT / 100, 100))
    }

    #[test]
    fn a_weak_signal_among_noise_is_found() {
        // The best possible ratio is 3/√10 = 0.949.
        let targets = build_noise(0);
        let mut columns: Vec<_> = (1..30).map(build_noise).collect();
        columns.push(&targets + build_noise(30) * 3.0);
        let predictions = build_folds().fit_and_predict(&Vec::from_iter(&columns), &targets, 0);
        let rows = build_folds().get_rows(0);
        let ratio = (predictions - &targets).rows_range(rows.clone()).norm()
            / targets.rows_range(rows).norm();
        assert!((0.93..0.97).contains(&ratio), "ratio is {ratio}");
    }

    #[test]
    fn targets_of_the_test_fold_do_not_affect_predictions() {
        let (column, folds) = (build_noise(1), build_folds());
        let mut targets = &column + build_noise(2);
        let expected = folds.fit_and_predict(&[&column], &targets, 2);
        targets.rows_range_mut(folds.get_rows(2)).fill(1000.0);
        assert!(expected.norm() > 1.0);
        assert_eq!(folds.fit_and_predict(&[&column], &targets, 2), expected);
    }
}
