//! What any member learns from the totals about a site that joins, balances alone and leaves.

mod stored_figure;
mod visit;

use crate::regression::{FOLD_COUNT, Folds};
use anyhow::{Result, ensure};
use nalgebra::DVector;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use serde::Serialize;
use std::fmt;
use visit::{Visit, observe_visits};

const FLEET_SITE_COUNT: usize = 1000;
const VISITS_PER_FLEET: usize = 25;
/// Nearer sites help to fit the estimators, but are not scored.
const MIN_SCORED_DISTANCE: f64 = 10.0;
const GOAL_ERROR: f64 = 5.0;

struct Estimator {
    name: &'static str,
    /// Selects the time of the estimated distance, as in [`Visit::distances`].
    time_index: usize,
    list_features: fn(&Visit) -> Vec<f64>,
}

const ESTIMATORS: [Estimator; 11] = {
    const fn define(
        name: &'static str,
        time_index: usize,
        list_features: fn(&Visit) -> Vec<f64>,
    ) -> Estimator {
        Estimator {
            name,
            time_index,
            list_features,
        }
    }
    [
        define("baseline: no totals", 0, |_| vec![0.0]),
        define("side of the mean only", 0, |visit| vec![visit.direction]),
        define("stored energy as it joins", 0, |visit| {
            vec![visit.direction, visit.stored_steps[0]]
        }),
        define("stored energy as it leaves", 1, |visit| {
            vec![visit.direction, visit.stored_steps[1]]
        }),
        define("time to the band", 1, |visit| {
            vec![visit.direction, visit.time_to_band]
        }),
        define("balancing and gross power", 1, |visit| {
            [&[visit.direction], &visit.power_shares[..]].concat()
        }),
        define("held power after its crash", 1, |visit| {
            list_held_features(visit, visit.held_share)
        }),
        define("sustainable power", 0, list_sustainable_features),
        define("status lanes as it leaves", 1, list_status_features),
        stored_figure::ESTIMATOR,
        define("all of the above", 1, |visit| {
            [
                &list_sustainable_features(visit),
                &list_status_features(visit)[1..],
                &visit.stored_steps[..],
                &visit.figure_steps,
                &visit.power_shares,
                &[visit.time_to_band, visit.held_share],
                &list_cap_features(visit, visit.cap_steps[3])[1..],
            ]
            .concat()
        }),
    ]
};

/// It gets a held power that shows the distance, and must then miss the goal.
const CONTROL: Estimator = Estimator {
    name: "control: a hold that leaks",
    time_index: 1,
    list_features: |visit| list_held_features(visit, visit.leaked_held_share),
};

/// Only a fleet with a cap has these totals.
const CAP_ESTIMATOR: Estimator = Estimator {
    name: "flows and demands of a cap",
    time_index: 1,
    list_features: |visit| list_cap_features(visit, visit.cap_steps[3]),
};

const CAP_CONTROL: Estimator = Estimator {
    name: "control: a demand that leaks",
    time_index: 1,
    list_features: |visit| list_cap_features(visit, visit.leaked_energy_step),
};

/// The quotient compares the energy with the demand that follows from it.
fn list_cap_features(visit: &Visit, energy_step: f64) -> Vec<f64> {
    let [flow_step, demand_step, room_step, _] = visit.cap_steps;
    let quotient = energy_step / demand_step.max(0.01);
    [
        1.0,
        flow_step,
        demand_step,
        room_step,
        energy_step,
        quotient,
    ]
    .map(|value| visit.direction * value)
    .into()
}

/// The differences compare the hold with the site's steps in the curve and in the metered power.
fn list_held_features(visit: &Visit, held_share: f64) -> Vec<f64> {
    let [balancing_share, gross_share] = visit.power_shares;
    vec![
        visit.direction,
        held_share,
        held_share - balancing_share,
        held_share - gross_share,
    ]
}

fn list_sustainable_features(visit: &Visit) -> Vec<f64> {
    let is_informative = f64::from(visit.sustainable_step != 0.0);
    vec![
        visit.direction,
        visit.direction * is_informative,
        visit.sustainable_step,
    ]
}

fn list_status_features(visit: &Visit) -> Vec<f64> {
    let steps = visit.status_steps.map(|step| visit.direction * step);
    [&[visit.direction], &steps[..]].concat()
}

fn compute_rms(values: impl Iterator<Item = f64>) -> f64 {
    let values = DVector::from_vec(values.collect());
    values.norm() / (values.len() as f64).sqrt()
}

/// RMS errors in points.
#[derive(Serialize)]
struct EstimatorResult {
    name: &'static str,
    all_sites: f64,
    smallest_fifth: f64,
    largest_fifth: f64,
}

impl Estimator {
    /// Scores every visit with a model that was fitted on the other folds.
    fn measure_errors(&self, visits: &[Visit]) -> EstimatorResult {
        let rows = Vec::from_iter(visits.iter().map(self.list_features));
        let columns = Vec::from_iter(
            (0..rows[0].len()).map(|index| DVector::from_fn(rows.len(), |row, _| rows[row][index])),
        );
        let targets = DVector::from_fn(rows.len(), |row, _| visits[row].distances[self.time_index]);
        let folds = Folds::new(std::iter::repeat_n(1, rows.len()));
        let mut errors = Vec::new();
        for fold in 0..FOLD_COUNT {
            let predictions = folds.fit_and_predict(&Vec::from_iter(&columns), &targets, fold);
            let scored_rows = folds
                .get_rows(fold)
                .filter(|row| targets[*row].abs() >= MIN_SCORED_DISTANCE);
            errors.extend(
                scored_rows.map(|row| (visits[row].capacity_wh, predictions[row] - targets[row])),
            );
        }
        errors.sort_by_key(|(capacity_wh, _)| *capacity_wh);
        let (count, fifth) = (errors.len(), errors.len().div_ceil(5));
        let [all_sites, smallest_fifth, largest_fifth] = [0..count, 0..fifth, count - fifth..count]
            .map(|range| compute_rms(errors[range].iter().map(|error| error.1)));
        EstimatorResult {
            name: self.name,
            all_sites,
            smallest_fifth,
            largest_fifth,
        }
    }
}

#[derive(Serialize)]
pub struct OutlierReport {
    visit_count: usize,
    estimators: Vec<EstimatorResult>,
    control: EstimatorResult,
    figure_control: EstimatorResult,
    /// The RMS error on the site's discharge limit, from the step of available power.
    limit_error_w: f64,
}

impl OutlierReport {
    /// Simulates `visit_count` visits on the rayon thread pool.
    pub fn measure(visit_count: usize, is_capped: bool, seed: u64) -> Result<Self> {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let starts = (0..visit_count).step_by(VISITS_PER_FLEET);
        let jobs = Vec::from_iter(
            starts.map(|start| (VISITS_PER_FLEET.min(visit_count - start), rng.random())),
        );
        let fleets = jobs
            .into_par_iter()
            .map(|(count, seed)| observe_visits(FLEET_SITE_COUNT, count, is_capped, seed));
        let visits = fleets.collect::<Result<Vec<_>>>()?.concat();
        ensure!(
            2 * visits.len() > visit_count.max(2 * FOLD_COUNT),
            "the totals show only {} of {visit_count} visits",
            visits.len()
        );
        Ok(Self {
            visit_count: visits.len(),
            estimators: (ESTIMATORS.iter().chain(is_capped.then_some(&CAP_ESTIMATOR)))
                .map(|estimator| estimator.measure_errors(&visits))
                .collect(),
            control: if is_capped { CAP_CONTROL } else { CONTROL }.measure_errors(&visits),
            figure_control: stored_figure::CONTROL.measure_errors(&visits),
            limit_error_w: compute_rms(visits.iter().map(|visit| visit.limit_error_w)),
        })
    }

    /// The goal is no bound, so only a control that the estimator does not break is a failure.
    pub fn list_failures(&self) -> Vec<String> {
        let error = self.control.all_sites.max(self.figure_control.all_sites);
        let message =
            format!("a control has an error of {error:.2} points, expected under {GOAL_ERROR}");
        Vec::from_iter((error >= GOAL_ERROR).then_some(message))
    }
}

impl fmt::Display for OutlierReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "Any member: {} sites that join {FLEET_SITE_COUNT} balanced ones, scored from {MIN_SCORED_DISTANCE} points off the mean",
            self.visit_count
        )?;
        writeln!(
            formatter,
            "  {:28}all sites  smallest fifth  largest fifth",
            "RMS error (points)"
        )?;
        for result in self
            .estimators
            .iter()
            .chain([&self.control, &self.figure_control])
        {
            writeln!(
                formatter,
                "  {:28}{:9.2}{:16.2}{:15.2}",
                result.name, result.all_sites, result.smallest_fifth, result.largest_fifth
            )?;
        }
        let errors = self.estimators.iter().flat_map(|result| {
            [
                result.all_sites,
                result.smallest_fifth,
                result.largest_fifth,
            ]
        });
        let lowest = errors.fold(f64::INFINITY, f64::min);
        let verdict = if lowest >= GOAL_ERROR {
            "meets"
        } else {
            "misses"
        };
        writeln!(
            formatter,
            "The lowest error, {lowest:.2} points, {verdict} the goal of {GOAL_ERROR}"
        )?;
        writeln!(
            formatter,
            "Available power gives the site's power limit to {:.0} W",
            self.limit_error_w
        )
    }
}
