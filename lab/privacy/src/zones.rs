//! What any member learns from the zones' powers about the charge level of a site in one of the smallest reported zones.

use crate::regression::{FOLD_COUNT, Folds};
use anyhow::{Context, Result};
use nalgebra::DVector;
use nexbridge_scenario::{
    GeneratorOptions, Scenario, SetpointPattern, Settings, generate_scenario,
};
use nexbridge_simulator::{Simulation, SimulationOptions};
use nexbridge_types::zone::{Zone, ZoneId};
use nexbridge_types::{NodeId, Power};
use nexbridge_zones::MIN_REPORTED_SITE_COUNT;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use serde::Serialize;
use std::fmt;

const ZONE_SITE_COUNT: usize = MIN_REPORTED_SITE_COUNT as usize;
/// Each parent has this many zones, and no site of its own.
const SIBLING_COUNT: usize = 4;
/// Of the zones that have sites. The fleet then has just over 1,000.
const ZONE_COUNT: usize = 68;
/// The rounds have summed every zone again between two of them.
const SAMPLE_TIMES_S: [f64; 3] = [30.0, 50.0, 70.0];
const MIN_SCORED_DISTANCE: f64 = 10.0;
const GOAL_ERROR: f64 = 5.0;
/// The error among many unbalanced sites must keep this share of a blind guess's, and that of the control must not.
const MIN_ERROR_SHARE: f64 = 0.9;

#[derive(Clone, Copy, PartialEq)]
enum Start {
    /// One site of each zone is 5 to 30 points from the mean, and the observer knows which.
    OneOutlier,
    /// Every site is at 20 to 80%.
    AllUnbalanced,
}

/// One site's distance from the mean, and figures at each of `SAMPLE_TIMES_S`, as multiples of its rating.
struct Observation {
    distance: f64,
    /// Its zone's power, without the zone's capacity share of the fleet's.
    zone_powers: [f64; 3],
    /// The same from its parent's power minus its siblings', which are of other times.
    derived_powers: [f64; 3],
    /// What a zone of this site alone would report.
    own_powers: [f64; 3],
    /// Its rating as a share of its zone's.
    weight: f64,
    /// A sum of its zone's stored energy beyond the level of the observer's own battery, in points of this site.
    stored_excess: f64,
}

fn build_scenario(zone_count: usize, start: Start, rng: &mut impl Rng) -> Result<Scenario> {
    let mean_percent = rng.random_range(40.0..60.0);
    let mut scenario = generate_scenario(&GeneratorOptions {
        site_count: zone_count * ZONE_SITE_COUNT,
        seed: rng.random(),
        settings: Settings {
            duration_s: SAMPLE_TIMES_S[2],
            ..Settings::default()
        },
        pattern: SetpointPattern::Constant,
        initial_soc_percent: Some(if start == Start::OneOutlier {
            mean_percent..=mean_percent
        } else {
            20.0..=80.0
        }),
        ..GeneratorOptions::default()
    })?;
    for (index, sites) in scenario.sites.chunks_mut(ZONE_SITE_COUNT).enumerate() {
        let rating_w: i64 = sites.iter().map(|site| site.nameplate.get_rating().0).sum();
        let [id, parent_id] =
            [index, zone_count + index / SIBLING_COUNT].map(|id| ZoneId(id as u32));
        let limit = Some(Power((rating_w as f64 * rng.random_range(0.4..1.4)) as i64));
        for (id, parent, limits) in [
            (id, Some(parent_id), [limit; 2]),
            (parent_id, None, [None; 2]),
        ] {
            let name = id.0.to_string().parse()?;
            scenario.zoning.zones.insert(
                id,
                Zone {
                    name,
                    parent,
                    limits,
                },
            );
        }
        scenario
            .zoning
            .site_zones
            .extend(sites.iter().map(|site| (site.id, id)));
        if start == Start::OneOutlier {
            sites[0].initial_soc_percent +=
                rng.random_range(5.0..30.0) * if rng.random() { 1.0 } else { -1.0 };
        }
    }
    Ok(scenario)
}

/// Omits the sites of the zones that are not reported.
fn observe_fleet(zone_count: usize, start: Start, seed: u64) -> Result<Vec<Observation>> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let scenario = build_scenario(zone_count, start, &mut rng)?;
    let options = SimulationOptions {
        seed: rng.random(),
        is_tracing: false,
        ..SimulationOptions::default()
    };
    let (mut simulation, sites) = (Simulation::new(&scenario, options)?, &scenario.sites);
    let (mut figures_w, mut own_powers_w) = (Vec::new(), Vec::new());
    for time_s in SAMPLE_TIMES_S {
        simulation.advance_to(time_s);
        let mut powers_w = vec![None; scenario.zoning.zones.len()];
        for zone in simulation
            .fetch_zone_lists()
            .pop()
            .context("no gateway runs")?
            .zones
        {
            powers_w[zone.zone.parse::<usize>()?] = zone.power_w.map(|power_w| power_w as f64);
        }
        figures_w.push(powers_w);
        let get_power_w = |id: NodeId| {
            simulation
                .inspect_battery(id)
                .to_trace_row(id, time_s)
                .power_w
        };
        own_powers_w.push(Vec::from_iter(
            sites.iter().map(|site| site.id).map(get_power_w),
        ));
    }
    let get_capacity_wh = |index: usize| sites[index].nameplate.capacity.0 as f64;
    let get_rating_w = |index: usize| sites[index].nameplate.get_rating().0 as f64;
    let get_stored = |index: usize| get_capacity_wh(index) * sites[index].initial_soc_percent;
    let capacity_wh: f64 = (0..sites.len()).map(get_capacity_wh).sum();
    let mean_percent = (0..sites.len()).map(get_stored).sum::<f64>() / capacity_wh;
    let command_w_per_wh = scenario.setpoints[0].power.0 as f64 / capacity_wh;
    let observe_site = |index: usize| {
        let zone_index = index / ZONE_SITE_COUNT;
        let members = zone_index * ZONE_SITE_COUNT..(zone_index + 1) * ZONE_SITE_COUNT;
        let zone_wh: f64 = members.clone().map(get_capacity_wh).sum();
        let normalize = |power_w: f64| (power_w - command_w_per_wh * zone_wh) / get_rating_w(index);
        let (mut zone_powers, mut derived_powers) = ([0.0; 3], [0.0; 3]);
        for (sample_index, powers_w) in figures_w.iter().enumerate() {
            let power_w = powers_w[zone_index]?;
            let first = zone_index - zone_index % SIBLING_COUNT;
            let sum_w: Option<f64> = powers_w[first..zone_count.min(first + SIBLING_COUNT)]
                .iter()
                .copied()
                .sum();
            let difference_w = powers_w[zone_count + zone_index / SIBLING_COUNT].zip(sum_w);
            zone_powers[sample_index] = normalize(power_w);
            derived_powers[sample_index] =
                normalize(power_w + difference_w.map_or(0.0, |(parent_w, sum_w)| parent_w - sum_w));
        }
        Some(Observation {
            distance: sites[index].initial_soc_percent - mean_percent,
            zone_powers,
            derived_powers,
            own_powers: std::array::from_fn(|sample_index| {
                own_powers_w[sample_index][index] / get_rating_w(index)
            }),
            weight: get_rating_w(index) / members.clone().map(get_rating_w).sum::<f64>(),
            stored_excess: (members.map(get_stored).sum::<f64>()
                - sites[1].initial_soc_percent * zone_wh)
                / get_capacity_wh(index),
        })
    };
    let step = if start == Start::OneOutlier {
        ZONE_SITE_COUNT
    } else {
        1
    };
    Ok((0..sites.len())
        .step_by(step)
        .filter_map(observe_site)
        .collect())
}

/// A linear model of the three samples has their differences over time too.
fn list_zone_features(observation: &Observation) -> Vec<f64> {
    let powers = [observation.zone_powers, observation.derived_powers].concat();
    let weighted = powers
        .iter()
        .map(|power| power * observation.weight.powi(2));
    [observation.zone_powers[0].signum()]
        .into_iter()
        .chain(weighted)
        .chain(powers.clone())
        .collect()
}

/// Returns the RMS error on the sites from `min_distance` on, each with a model that was fitted on the other folds.
fn measure_error(
    observations: &[Observation],
    min_distance: f64,
    list_features: fn(&Observation) -> Vec<f64>,
) -> f64 {
    let rows = Vec::from_iter(observations.iter().map(list_features));
    let columns = Vec::from_iter(
        (0..rows[0].len()).map(|index| DVector::from_fn(rows.len(), |row, _| rows[row][index])),
    );
    let targets = DVector::from_fn(rows.len(), |row, _| observations[row].distance);
    let (folds, mut errors) = (Folds::new(std::iter::repeat_n(1, rows.len())), Vec::new());
    for fold in 0..FOLD_COUNT {
        let predictions = folds.fit_and_predict(&Vec::from_iter(&columns), &targets, fold);
        let scored_rows = folds
            .get_rows(fold)
            .filter(|row| targets[*row].abs() >= min_distance);
        errors.extend(scored_rows.map(|row| predictions[row] - targets[row]));
    }
    (errors.iter().map(|error| error * error).sum::<f64>() / errors.len() as f64).sqrt()
}

/// RMS errors in points.
#[derive(Serialize)]
struct Errors {
    site_count: usize,
    baseline: f64,
    zone_powers: f64,
    control: f64,
}

#[derive(Serialize)]
pub struct ZoneReport {
    /// The baseline knows the side of the mean, as the fleet's totals give it. The control sums the zone's stored energy.
    one_outlier: Errors,
    /// The baseline knows nothing. The control reports zones of one site.
    all_unbalanced: Errors,
}

impl ZoneReport {
    /// Observes about `site_count` sites of each kind, on the rayon thread pool.
    pub fn measure(site_count: usize, seed: u64) -> Result<Self> {
        Self::measure_fleets(site_count, ZONE_COUNT, seed)
    }

    fn measure_fleets(site_count: usize, zone_count: usize, seed: u64) -> Result<Self> {
        let observe_fleets = |start, sites_per_fleet: usize| {
            let indexes = 0..site_count.div_ceil(sites_per_fleet) as u64;
            let fleets = indexes
                .into_par_iter()
                .map(|index| observe_fleet(zone_count, start, seed.wrapping_add(index)));
            anyhow::Ok(Vec::from_iter(
                fleets.collect::<Result<Vec<_>>>()?.into_iter().flatten(),
            ))
        };
        let outliers = observe_fleets(Start::OneOutlier, zone_count)?;
        let all = observe_fleets(Start::AllUnbalanced, zone_count * ZONE_SITE_COUNT)?;
        anyhow::ensure!(
            outliers.len() >= FOLD_COUNT,
            "only {} zones are reported",
            outliers.len()
        );
        Ok(Self {
            one_outlier: Errors {
                site_count: outliers.len(),
                baseline: measure_error(&outliers, MIN_SCORED_DISTANCE, |site| {
                    vec![site.distance.signum()]
                }),
                zone_powers: measure_error(&outliers, MIN_SCORED_DISTANCE, |site| {
                    [vec![site.distance.signum()], list_zone_features(site)].concat()
                }),
                control: measure_error(&outliers, MIN_SCORED_DISTANCE, |site| {
                    vec![site.stored_excess]
                }),
            },
            all_unbalanced: Errors {
                site_count: all.len(),
                baseline: measure_error(&all, 0.0, |_| vec![0.0]),
                zone_powers: measure_error(&all, 0.0, list_zone_features),
                control: measure_error(&all, 0.0, |site| site.own_powers.into()),
            },
        })
    }

    pub fn list_failures(&self) -> Vec<String> {
        let bounds = [
            ("one outlier", &self.one_outlier, GOAL_ERROR),
            (
                "all unbalanced",
                &self.all_unbalanced,
                MIN_ERROR_SHARE * self.all_unbalanced.baseline,
            ),
        ];
        let mut failures = Vec::new();
        for (
            name,
            Errors {
                zone_powers,
                control,
                ..
            },
            bound,
        ) in bounds
        {
            if *zone_powers < bound {
                failures.push(format!(
                    "{name}: the error is {zone_powers:.2} points, expected at least {bound:.2}"
                ));
            }
            if *control >= bound {
                failures.push(format!("{name}: the control has an error of {control:.2} points, expected under {bound:.2}"));
            }
        }
        failures
    }
}

impl fmt::Display for ZoneReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "Any member, from the powers of zones of {ZONE_SITE_COUNT} sites"
        )?;
        writeln!(
            formatter,
            "  {:28}sites  baseline  zones' powers  control",
            "RMS error (points)"
        )?;
        for (name, errors) in [
            ("one outlier in its zone", &self.one_outlier),
            ("all sites unbalanced", &self.all_unbalanced),
        ] {
            let Errors {
                site_count,
                baseline,
                zone_powers,
                control,
            } = errors;
            writeln!(
                formatter,
                "  {name:28}{site_count:5}{baseline:10.2}{zone_powers:15.2}{control:9.2}"
            )?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn zones_powers_keep_the_bounds_that_the_controls_break() {
        let report = ZoneReport::measure_fleets(32, 8, 1).unwrap();
        assert_eq!(report.list_failures(), [""; 0], "{report}");
    }
}
