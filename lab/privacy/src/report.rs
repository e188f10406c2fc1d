//! Compares the estimators' errors with the stated bounds.

use crate::estimator::{
    CLEARING_ESTIMATOR_NAME, ESTIMATORS, Errors, ExposureError, MIXING_ESTIMATOR_NAME, Observer,
    measure_exposure, measure_offset_exposure,
};
use crate::plan::{AuditPlan, FULL_SITE_COUNT, Masking, list_window_ends_s};
use crate::record::{FleetRecord, LinkRecord};
use crate::shard::Shard;
use anyhow::Result;
use rayon::prelude::*;
use serde::Serialize;
use std::fmt;
use std::ops::RangeInclusive;

const WIRETAP_MIN_INITIAL_ERROR: f64 = 15.0;
const KEY_HOLDER_MIN_ERROR: f64 = 0.5;

impl Observer {
    pub(crate) fn get_name(self) -> &'static str {
        match self {
            Self::Wiretap => "wiretap",
            Self::KeyHolder => "key holder",
        }
    }

    /// The bounds of the errors on the initial and the current level, and of their ratios to the baseline.
    pub(crate) fn get_bounds(self) -> [Option<f64>; 3] {
        match self {
            Self::Wiretap => [Some(WIRETAP_MIN_INITIAL_ERROR), None, Some(0.98)],
            Self::KeyHolder => [
                Some(KEY_HOLDER_MIN_ERROR),
                Some(KEY_HOLDER_MIN_ERROR),
                Some(0.95),
            ],
        }
    }
}

/// A measured value and the least value that is promised.
#[derive(Clone, Copy, Serialize)]
pub struct Check {
    pub value: f64,
    pub bound: Option<f64>,
}

impl Check {
    /// A value that could not be measured is NaN, and satisfies no bound.
    fn is_satisfied(&self) -> bool {
        self.bound.is_none_or(|bound| self.value >= bound)
    }
}

impl fmt::Display for Check {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let relation = if self.is_satisfied() { ">=" } else { "BELOW" };
        let bound = (self.bound).map_or(String::new(), |bound| format!(" {relation} {bound}"));
        write!(formatter, "{:7.3}{bound:<12}", self.value)
    }
}

#[derive(Serialize)]
pub struct EstimatorResult {
    pub observer: Observer,
    pub name: &'static str,
    /// The lowest values over all observation times.
    pub initial_level: Check,
    pub current_level: Check,
    pub ratio_to_baseline: Check,
    pub errors: Vec<Errors>,
}

impl EstimatorResult {
    fn get_checks(&self) -> [Check; 3] {
        [
            self.initial_level,
            self.current_level,
            self.ratio_to_baseline,
        ]
    }
}

#[derive(Serialize)]
pub struct VariantResult {
    pub name: &'static str,
    pub fleet_count: usize,
    pub site_count: usize,
    pub duration_s: u32,
    pub datagram_count: u64,
    pub estimators: Vec<EstimatorResult>,
}

impl VariantResult {
    fn measure(name: &'static str, fleets: &[FleetRecord], duration_s: u32) -> Self {
        Self::measure_sizes(name, fleets, duration_s, 0..=i64::MAX)
    }

    /// Fits and scores the estimators on only the sites with a capacity in `capacities_wh`.
    fn measure_sizes(
        name: &'static str,
        fleets: &[FleetRecord],
        duration_s: u32,
        capacities_wh: RangeInclusive<i64>,
    ) -> Self {
        let is_selected = |link: &&LinkRecord| capacities_wh.contains(&link.capacity_wh);
        let links = Vec::from_iter(
            fleets
                .iter()
                .map(|fleet| Vec::from_iter(fleet.links.iter().filter(is_selected))),
        );
        let window_ends_s = list_window_ends_s(duration_s);
        let curves: Vec<_> = (ESTIMATORS.par_iter())
            .map(|estimator| estimator.measure_errors(&links, &window_ends_s))
            .collect();
        let mut baseline = &curves[0];
        let estimators = ESTIMATORS.iter().zip(&curves).map(|(estimator, errors)| {
            if estimator.feature_sets.is_empty() {
                baseline = errors;
            }
            let values = errors.iter().zip(baseline).map(|(errors, baseline)| {
                let ratio = (errors.initial_level / baseline.initial_level)
                    .min(errors.current_level / baseline.current_level);
                [errors.initial_level, errors.current_level, ratio]
            });
            let [initial_level, current_level, ratio_to_baseline] = [0, 1, 2].map(|index| Check {
                value: values
                    .clone()
                    .map(|row| row[index])
                    .fold(f64::NAN, f64::min),
                bound: estimator.observer.get_bounds()[index],
            });
            EstimatorResult {
                observer: estimator.observer,
                name: estimator.name,
                initial_level,
                current_level,
                ratio_to_baseline,
                errors: errors.clone(),
            }
        });
        Self {
            name,
            fleet_count: fleets.len(),
            site_count: fleets.iter().map(|fleet| fleet.sites.len()).sum(),
            duration_s,
            datagram_count: fleets.iter().map(|fleet| fleet.datagram_count).sum(),
            estimators: estimators.collect(),
        }
    }

    /// Returns the lowest ratio to the baseline among the estimators of `observer`.
    fn get_lowest_ratio(&self, observer: Observer) -> f64 {
        (self.estimators.iter())
            .filter(|result| result.observer == observer)
            .map(|result| result.ratio_to_baseline.value)
            .fold(f64::NAN, f64::min)
    }

    /// Whether an estimator of `observer` gains more from link traffic than the bound allows.
    pub fn is_broken_by(&self, observer: Observer) -> bool {
        (self.estimators.iter())
            .any(|result| result.observer == observer && !result.ratio_to_baseline.is_satisfied())
    }
}

/// An attack that yields a site's offset level exactly, so that only the offset protects it.
#[derive(Serialize)]
pub struct ExposureResult {
    pub name: &'static str,
    pub site_count: usize,
    pub error: Check,
}

#[derive(Serialize)]
pub struct Report {
    pub plan: AuditPlan,
    pub product: VariantResult,
    /// The product at its smallest and largest sites. Empty if the audit has too few sites to divide.
    pub size_groups: Vec<VariantResult>,
    pub exposures: Vec<ExposureResult>,
    /// Weakened variants, which both observers must break.
    pub controls: Vec<VariantResult>,
}

fn measure_size_groups(fleets: &[FleetRecord], plan: &AuditPlan) -> Vec<VariantResult> {
    if plan.site_count < FULL_SITE_COUNT {
        return Vec::new();
    }
    let links = fleets.iter().flat_map(|fleet| &fleet.links);
    let mut capacities_wh = Vec::from_iter(links.map(|link| link.capacity_wh));
    capacities_wh.sort_unstable();
    let [small_wh, large_wh] = [1, 4].map(|fifths| capacities_wh[capacities_wh.len() * fifths / 5]);
    let groups = [
        ("Nexbridge, the smallest fifth", 0..=small_wh),
        ("Nexbridge, the largest fifth", large_wh..=i64::MAX),
    ];
    let measure_group =
        |(name, range)| VariantResult::measure_sizes(name, fleets, plan.duration_s, range);
    groups.map(measure_group).into()
}

impl Report {
    /// Fails if `shard` lacks a fleet of its audit.
    pub fn from_shard(mut shard: Shard) -> Result<Self> {
        let plan = shard.plan;
        let fleets = shard.take_records(Masking::Full)?;
        let build_exposure = |name, ExposureError { site_count, error }, bound| ExposureResult {
            name,
            site_count,
            error: Check {
                value: error,
                bound,
            },
        };
        let exposures = vec![
            build_exposure(
                "totals when the site leaves or joins",
                measure_exposure(&fleets, |site| site.membership_change),
                Some(KEY_HOLDER_MIN_ERROR),
            ),
            build_exposure(
                "the site's last live link",
                measure_exposure(&fleets, |site| site.last_link),
                Some(KEY_HOLDER_MIN_ERROR),
            ),
            build_exposure(
                "offset, from readings in 1-point steps",
                measure_offset_exposure(&fleets),
                None,
            ),
        ];
        let mut measure_control = |name, masking| {
            let fleets = shard.take_records(masking)?;
            anyhow::Ok(VariantResult::measure(
                name,
                &fleets,
                plan.get_duration_s(masking),
            ))
        };
        let controls = vec![measure_control("Control: no noise", Masking::Unmasked)?];
        Ok(Self {
            plan,
            product: VariantResult::measure("Nexbridge", &fleets, plan.duration_s),
            size_groups: measure_size_groups(&fleets, &plan),
            exposures,
            controls,
        })
    }

    /// Describes each broken bound, and each control that the estimators failed to break.
    pub fn list_failures(&self) -> Vec<String> {
        let estimators = (self.product.estimators.iter())
            .filter(|result| !result.get_checks().iter().all(Check::is_satisfied))
            .map(|result| result.name);
        let exposures = (self.exposures.iter())
            .filter(|result| !result.error.is_satisfied())
            .map(|result| result.name);
        let mut failures: Vec<_> = (estimators.chain(exposures))
            .map(|name| format!("the estimator \"{name}\" breaks a bound"))
            .collect();
        for group in &self.size_groups {
            for result in &group.estimators {
                if !result.get_checks().iter().all(Check::is_satisfied) {
                    failures.push(format!(
                        "the estimator \"{}\" breaks a bound on \"{}\"",
                        result.name, group.name
                    ));
                }
            }
        }
        for control in &self.controls {
            for observer in [Observer::Wiretap, Observer::KeyHolder] {
                if !control.is_broken_by(observer) {
                    let (observer, control) = (observer.get_name(), control.name);
                    failures.push(format!("the {observer} fails to break \"{control}\""));
                }
            }
        }
        let covers_clearings =
            self.plan.get_duration_s(Masking::Unmasked) > self.plan.settlement_interval_s + 30;
        let results = self.controls.iter().flat_map(|control| &control.estimators);
        for result in results {
            let must_break = result.name == MIXING_ESTIMATOR_NAME
                || covers_clearings && result.name == CLEARING_ESTIMATOR_NAME;
            if must_break && result.ratio_to_baseline.is_satisfied() {
                failures.push(format!(
                    "the estimator \"{}\" fails to break the control",
                    result.name
                ));
            }
        }
        failures
    }
}

impl fmt::Display for VariantResult {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "{}: {} sites in {} fleets, {} s, {} datagrams",
            self.name, self.site_count, self.fleet_count, self.duration_s, self.datagram_count
        )?;
        writeln!(
            formatter,
            "  {:41}{:19}{:19}ratio to baseline",
            "lowest RMS error at any time (points)", " initial level", " current level"
        )?;
        for result in &self.estimators {
            let [initial, current, ratio] = result.get_checks();
            let (observer, name) = (result.observer.get_name(), result.name);
            let line = format!("  {observer:12}{name:29}{initial}{current}{ratio}");
            writeln!(formatter, "{}", line.trim_end())?;
        }
        Ok(())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for variant in self.controls.iter().chain(&self.size_groups) {
            writeln!(formatter, "{variant}")?;
        }
        write!(formatter, "{}", self.product)?;
        for result in &self.exposures {
            let (name, error, site_count) = (result.name, result.error, result.site_count);
            writeln!(
                formatter,
                "  key holder  {name:48}{error}  ({site_count} sites)"
            )?;
        }
        for observer in [Observer::Wiretap, Observer::KeyHolder] {
            let ratios = (self.size_groups.iter())
                .map(|group| (group.get_lowest_ratio(observer), group.name));
            if let Some((ratio, name)) = ratios.min_by(|left, right| left.0.total_cmp(&right.0)) {
                let observer = observer.get_name();
                writeln!(
                    formatter,
                    "The {observer}'s worst size class is \"{name}\", with a ratio of {ratio:.3}"
                )?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::experiment::observe_fleet;

    #[test]
    fn an_unmasked_product_and_an_unbroken_control_are_failures() {
        let plan = AuditPlan {
            site_count: 40,
            duration_s: 30,
            seed: 0,
            settlement_interval_s: 300,
            is_cycle: false,
            is_skewed: false,
            finish: Default::default(),
        };
        let observe = |seed| observe_fleet(&plan, 8, Masking::Unmasked, seed).unwrap();
        let fleets: Vec<_> = (0..5).map(observe).collect();
        let mut control = VariantResult::measure("control", &fleets, plan.duration_s);
        control
            .estimators
            .retain(|result| result.observer == Observer::Wiretap);
        let report = Report {
            plan,
            product: VariantResult::measure("product", &fleets, plan.duration_s),
            size_groups: vec![VariantResult::measure_sizes(
                "large",
                &fleets,
                plan.duration_s,
                1_000_000..=i64::MAX,
            )],
            exposures: vec![ExposureResult {
                name: "unmeasured",
                site_count: 0,
                error: Check {
                    value: f64::NAN,
                    bound: Some(KEY_HOLDER_MIN_ERROR),
                },
            }],
            controls: vec![control],
        };
        let failures = report.list_failures().join("\n");
        for expected in [
            "\"one link\" breaks a bound",
            "\"mean of reports\" breaks a bound",
            "breaks a bound on \"large\"",
            "\"unmeasured\" breaks a bound",
            "the key holder fails to break \"control\"",
        ] {
            assert!(failures.contains(expected), "{failures}");
        }
    }
}
