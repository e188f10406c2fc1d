//! Populations of field inverters. Their parameters are assumed, not measured on hardware.

use crate::{Inverter, InverterClass, RevertTimer};
use rand::Rng;
use rand::seq::IndexedRandom;
use std::ops::RangeInclusive;

const CLASS_WEIGHTS: [(InverterClass, u32); 4] = [
    (InverterClass::Fast, 55),
    (InverterClass::Standard, 25),
    (InverterClass::RampLimited, 15),
    (InverterClass::Slow, 5),
];
const SECOND_ORDER_PROBABILITY: f64 = 0.25;
const HIDDEN_LIMIT_PROBABILITY: f64 = 0.03;
const MIN_TIMER_DELAY_S: f64 = 0.5;

/// In a population of one class, all sites have the same parameters, except for hidden limits.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    strum::Display,
    strum::EnumString,
    strum::VariantNames,
)]
#[strum(serialize_all = "kebab-case")]
pub enum InverterPopulation {
    /// The scenario has no `inverters.csv`.
    #[default]
    Ideal,
    /// All four classes, with parameters drawn per site.
    Mixed,
    Fast,
    Standard,
    RampLimited,
    Slow,
}

#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    strum::Display,
    strum::EnumString,
    strum::VariantNames,
)]
#[strum(serialize_all = "kebab-case")]
pub enum TimerPopulation {
    #[default]
    Exact,
    WholeSeconds,
    /// Each site's timer has its own longest delay, from 0.5 to 2 s.
    Late,
    /// One of the last two per site.
    Mixed,
}

impl TimerPopulation {
    /// Returns the timers that `inverters` have unless others are requested.
    pub fn from_inverters(inverters: InverterPopulation) -> Self {
        match inverters {
            InverterPopulation::Ideal => Self::Exact,
            _ => Self::Mixed,
        }
    }
}

/// Draws each site's reversion timer. An empty list of `inverters` is filled with ideal ones if needed.
pub fn assign_timers(
    population: TimerPopulation,
    inverters: &mut Vec<Inverter>,
    site_count: usize,
    rng: &mut impl Rng,
) {
    if population != TimerPopulation::Exact {
        inverters.resize(site_count, Inverter::IDEAL);
    }
    for inverter in inverters {
        let delay_s = rng.random_range(MIN_TIMER_DELAY_S..=RevertTimer::MAX_CONFORMING_DELAY_S);
        inverter.revert_timer = match population {
            TimerPopulation::Exact => RevertTimer::Exact,
            TimerPopulation::WholeSeconds => RevertTimer::WholeSeconds,
            TimerPopulation::Mixed if rng.random() => RevertTimer::WholeSeconds,
            TimerPopulation::Late | TimerPopulation::Mixed => RevertTimer::Late {
                max_delay_s: (delay_s * 1e2).round() / 1e2,
            },
        };
    }
}

/// Returns one inverter per site, or none for ideal ones.
pub fn generate_inverters(
    population: InverterPopulation,
    site_count: usize,
    rng: &mut impl Rng,
) -> Vec<Inverter> {
    let vendor_class = match population {
        InverterPopulation::Ideal => return Vec::new(),
        InverterPopulation::Mixed => None,
        InverterPopulation::Fast => Some(InverterClass::Fast),
        InverterPopulation::Standard => Some(InverterClass::Standard),
        InverterPopulation::RampLimited => Some(InverterClass::RampLimited),
        InverterPopulation::Slow => Some(InverterClass::Slow),
    };
    let vendor_inverter = vendor_class.map(|class| generate_inverter(class, rng));
    let inverters = (0..site_count).map(|_| {
        let mut inverter = vendor_inverter.unwrap_or_else(|| {
            let choice = CLASS_WEIGHTS.choose_weighted(rng, |(_, weight)| *weight);
            generate_inverter(choice.expect("the weights are positive").0, rng)
        });
        if rng.random_bool(HIDDEN_LIMIT_PROBABILITY) {
            inverter.hidden_limit_percent = rng.random_range(10..=80).into();
        }
        inverter
    });
    inverters.collect()
}

fn generate_inverter(class: InverterClass, rng: &mut impl Rng) -> Inverter {
    let (dead_time_s, lag_s, reading_refresh_s) = match class {
        InverterClass::Fast | InverterClass::Other => (0.0..=0.03, 0.05..=0.1, 0.1..=0.2),
        InverterClass::Standard => (0.12..=0.18, 0.28..=0.38, 1.0..=1.0),
        InverterClass::RampLimited => (0.03..=0.08, 0.05..=0.1, 0.2..=1.0),
        InverterClass::Slow => (1.1..=1.3, 0.2..=0.4, 3.0..=3.0),
    };
    let has_ramp_limit = class == InverterClass::RampLimited;
    let is_second_order = !has_ramp_limit && rng.random_bool(SECOND_ORDER_PROBABILITY);
    // Four decimals survive the file unchanged.
    let mut draw_value = |range: RangeInclusive<f64>| (rng.random_range(range) * 1e4).round() / 1e4;
    Inverter {
        class,
        gain: draw_value(0.95..=1.05),
        offset_percent: draw_value(-0.5..=0.5),
        dead_time_s: draw_value(dead_time_s),
        lag_s: draw_value(lag_s),
        damping_ratio: is_second_order.then(|| draw_value(0.6..=1.0)),
        ramp_limit_percent_per_s: if has_ramp_limit { 10.0 } else { f64::INFINITY },
        reading_refresh_s: draw_value(reading_refresh_s),
        reading_noise_percent: 0.2,
        ..Inverter::IDEAL
    }
}
