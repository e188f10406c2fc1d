//! Draws caps on circulating power that change among the faults, and fleets that press against them.

use super::faults::round_to_ms;
use super::fleet::choose_item;
use nexbridge_scenario::{LimitRow, Scenario};
use nexbridge_types::Power;
use rand::Rng;

/// Of the fleet's rating. Without a cap, up to about 40% of it circulates.
const CAP_SHARES: [f64; 7] = [0.0, 0.002, 0.02, 0.02, 0.1, 0.1, 0.5];

pub fn add_limits(scenario: &mut Scenario, rng: &mut impl Rng) {
    if rng.random_bool(0.7) {
        for site in &mut scenario.sites {
            site.initial_soc_percent = f64::from(rng.random_range(30..=70));
        }
    }
    // No cap applies while a command reverses, so half of the fleets have one direction, and stretches of 0 W.
    if rng.random() {
        let sign = choose_item(&[-1, 1], rng);
        for row in &mut scenario.setpoints {
            row.power = Power(row.power.0.abs() * choose_item(&[sign, sign, 0], rng));
        }
    }
    let ratings = scenario
        .sites
        .iter()
        .map(|site| site.nameplate.get_rating());
    let rating_w = ratings.sum::<Power>().0 as f64;
    let mut times_s = Vec::from_iter(rng.random_bool(0.7).then_some(0.0));
    for _ in 0..rng.random_range(1..=4) {
        let fault = &scenario.faults[rng.random_range(0..scenario.faults.len())];
        let near_fault_s = fault.time_s + rng.random_range(-3.0..6.0);
        let time_s = choose_item(&[near_fault_s, rng.random_range(0.0..90.0)], rng);
        times_s.push(round_to_ms(time_s.max(0.5)));
    }
    times_s.sort_by(f64::total_cmp);
    times_s.dedup();
    let rows = times_s.into_iter().enumerate().map(|(index, time_s)| {
        let cap = Power((rating_w * choose_item(&CAP_SHARES, rng)) as i64);
        LimitRow {
            time_s,
            circulating: (index == 0 || rng.random_bool(0.85)).then_some(cap),
        }
    });
    scenario.limits = rows.collect();
}
