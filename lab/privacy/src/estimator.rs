//! Recursive least-squares estimators of a site's initial and current level.
//!
//! An observer's baseline uses no link traffic. After each window, an estimator corrects it from its
//! previous corrections and the window's features, like a Kalman filter whose gains are fitted.

use crate::observer::PRIOR_PERCENT;
use crate::record::{Exposure, FeatureSet, FleetRecord, LinkRecord, SiteExposures};
use crate::regression::{FOLD_COUNT, Folds};
use nalgebra::DVector;
use serde::Serialize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Observer {
    Wiretap,
    KeyHolder,
}

pub struct Estimator {
    pub observer: Observer,
    pub name: &'static str,
    /// Empty for the observer's baseline.
    pub feature_sets: &'static [FeatureSet],
}

pub const CLEARING_ESTIMATOR_NAME: &str = "settlement transfers";
pub const MIXING_ESTIMATOR_NAME: &str = "ratio consensus shares";

pub const ESTIMATORS: [Estimator; 12] = {
    use FeatureSet::*;
    use Observer::{KeyHolder, Wiretap};
    const fn define(
        observer: Observer,
        name: &'static str,
        feature_sets: &'static [FeatureSet],
    ) -> Estimator {
        Estimator {
            observer,
            name,
            feature_sets,
        }
    }
    [
        define(Wiretap, "baseline: setpoints", &[]),
        define(Wiretap, "one link", &[OneLink]),
        define(Wiretap, "all links", &[AllLinks]),
        define(KeyHolder, "baseline: totals, own state", &[]),
        define(KeyHolder, "mean of reports", &[Averages]),
        define(KeyHolder, "plausible reports", &[Extremes]),
        define(KeyHolder, "phases and corrections", &[LinkSums]),
        define(KeyHolder, "settlement records", &[Records]),
        define(KeyHolder, CLEARING_ESTIMATOR_NAME, &[Records, Clearing]),
        define(KeyHolder, "posteriors of transfers", &[Posteriors]),
        define(KeyHolder, MIXING_ESTIMATOR_NAME, &[Mixing]),
        define(
            KeyHolder,
            "all of the above",
            &[
                Averages, Extremes, LinkSums, Records, Clearing, Posteriors, Mixing,
            ],
        ),
    ]
};

/// RMS errors in points at the end of one window.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Errors {
    pub time_s: u32,
    pub initial_level: f64,
    pub current_level: f64,
}

fn collect_column(links: &[&LinkRecord], get_value: impl Fn(&LinkRecord) -> f32) -> DVector<f64> {
    DVector::from_iterator(links.len(), links.iter().map(|link| get_value(link).into()))
}

fn collect_columns(links: &[&LinkRecord], window: usize, sets: &[FeatureSet]) -> Vec<DVector<f64>> {
    let collect_set = |set: usize| {
        (0..links[0].windows[window].features[set].len()).map(move |index| {
            collect_column(links, |link| link.windows[window].features[set][index])
        })
    };
    sets.iter()
        .flat_map(|set| collect_set(*set as usize))
        .collect()
}

impl Estimator {
    /// Scores every fleet with a model that was fitted on the fleets of the other folds.
    pub fn measure_errors(
        &self,
        fleets: &[Vec<&LinkRecord>],
        window_ends_s: &[u32],
    ) -> Vec<Errors> {
        let folds = Folds::new(fleets.iter().map(Vec::len));
        let links: Vec<_> = fleets.iter().flatten().copied().collect();
        let baseline_set = match self.observer {
            Observer::Wiretap => FeatureSet::Setpoints,
            Observer::KeyHolder => FeatureSet::Totals,
        };
        let zeros = DVector::zeros(links.len());
        // Per test fold, the corrections of the initial and the current level.
        let mut corrections = vec![[zeros.clone(), zeros]; FOLD_COUNT];
        let score_window = |(window, time_s): (usize, &u32)| {
            let baseline_columns = collect_columns(&links, window, &[baseline_set]);
            let link_columns = collect_columns(&links, window, self.feature_sets);
            let targets = [
                collect_column(&links, |link| link.initial_percent),
                collect_column(&links, |link| link.windows[window].level_percent),
            ]
            .map(|levels| levels.add_scalar(-PRIOR_PERCENT));
            let mut squared_errors = [0.0; 2];
            for (fold, previous) in corrections.iter_mut().enumerate() {
                let baselines = targets.each_ref().map(|target| {
                    folds.fit_and_predict(&Vec::from_iter(&baseline_columns), target, fold)
                });
                let residuals = [0, 1].map(|index| &targets[index] - &baselines[index]);
                if !link_columns.is_empty() {
                    let columns: Vec<_> =
                        (link_columns.iter().chain(&baselines).chain(&*previous)).collect();
                    let innovation = &residuals[0] - &previous[0];
                    *previous = [
                        &previous[0] + folds.fit_and_predict(&columns, &innovation, fold),
                        folds.fit_and_predict(&columns, &residuals[1], fold),
                    ];
                }
                for (index, sum) in squared_errors.iter_mut().enumerate() {
                    let errors = &residuals[index] - &previous[index];
                    *sum += errors.rows_range(folds.get_rows(fold)).norm_squared();
                }
            }
            let [initial_level, current_level] =
                squared_errors.map(|sum| (sum / links.len() as f64).sqrt());
            Errors {
                time_s: *time_s,
                initial_level,
                current_level,
            }
        };
        window_ends_s.iter().enumerate().map(score_window).collect()
    }
}

/// The RMS error in points over the sites at which an attack applied.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct ExposureError {
    pub site_count: usize,
    pub error: f64,
}

fn summarize_errors(errors: impl Iterator<Item = f64>) -> ExposureError {
    let errors = DVector::from_vec(errors.collect());
    ExposureError {
        site_count: errors.len(),
        error: errors.norm() / (errors.len() as f64).sqrt(),
    }
}

/// Takes the offset level as the estimate of the true level.
pub fn measure_exposure(
    fleets: &[FleetRecord],
    select: impl Fn(&SiteExposures) -> Option<Exposure>,
) -> ExposureError {
    let exposures = fleets
        .iter()
        .flat_map(|fleet| &fleet.sites)
        .filter_map(select);
    summarize_errors(
        exposures.map(|exposure| exposure.observed_percent - exposure.expected_percent),
    )
}

/// A reading is a whole number plus the offset, so its fraction leaves one or two candidates. The
/// estimate is the mean offset of the sites of other fleets that showed the same fraction.
pub fn measure_offset_exposure(fleets: &[FleetRecord]) -> ExposureError {
    const BIN_COUNT: f64 = 16.0;
    let samples: Vec<_> = (fleets.iter().enumerate())
        .flat_map(|(fleet_index, fleet)| {
            let exposures = fleet.sites.iter().filter_map(|site| site.coarse_reading);
            exposures.map(move |exposure| {
                let bin = (exposure.observed_percent * BIN_COUNT).round() % BIN_COUNT;
                (fleet_index, bin, exposure.expected_percent)
            })
        })
        .collect();
    summarize_errors(samples.iter().map(|&(fleet_index, bin, offset_percent)| {
        let others = (samples.iter()).filter(|other| other.0 != fleet_index && other.1 == bin);
        let (sum, count) = others.fold((0.0, 0.0), |(sum, count), other| {
            (sum + other.2, count + 1.0)
        });
        sum / f64::max(count, 1.0) - offset_percent
    }))
}
