//! Draws a fleet, its network conditions and its setpoints.

use anyhow::Result;
use nexbridge_fleet::topology::mesh::MeshKind;
use nexbridge_scenario::{GeneratorOptions, Scenario, Settings, generate_scenario};
use nexbridge_types::{Energy, Power};
use rand::Rng;
use rand::seq::IndexedRandom;
use std::ops::RangeInclusive;

pub const SMALL_SITE_COUNTS: RangeInclusive<usize> = 5..=24;
pub const LARGE_SITE_COUNTS: RangeInclusive<usize> = 2_500..=4_000;

pub fn choose_item<T: Copy>(items: &[T], rng: &mut impl Rng) -> T {
    *items.choose(rng).expect("items is not empty")
}

pub fn generate_fleet(
    rng: &mut impl Rng,
    site_counts: RangeInclusive<usize>,
    duration_s: f64,
    settlement_interval_s: u32,
) -> Result<Scenario> {
    let site_count = rng.random_range(site_counts);
    let settings = Settings {
        duration_s,
        settlement_interval_s,
        loss_percent: choose_item(&[0.0, 2.0, 2.0, 5.0], rng),
        loss_burst_s: choose_item(&[0.0, 0.0, 0.1, 0.3, 1.0], rng),
        round_trip_ms: choose_item(&[4.0, 40.0, 40.0, 100.0, 200.0, 300.0], rng),
        jitter_ms: choose_item(&[0.0, 10.0, 10.0, 50.0], rng),
        duplicate_percent: choose_item(&[0.0, 0.0, 10.0], rng),
        reorder_percent: choose_item(&[0.0, 0.0, 20.0], rng),
        gateway_count: choose_item(&[1, 3, 3, 3, 5], rng),
        ..Settings::default()
    };
    let mut scenario = generate_scenario(&GeneratorOptions {
        site_count,
        seed: rng.random(),
        settings,
        setpoint_spacing_s: choose_item(&[10.0, 10.0, 25.0], rng),
        // From the reference's 4% of the rating to more than the fleet can deliver.
        peak_mw: Some(site_count as f64 * choose_item(&[0.045, 0.3, 0.3, 2.0], rng)),
        initial_soc_percent: choose_item(
            &[None, None, Some((49.5, 50.5)), Some((20.0, 80.0))],
            rng,
        )
        .map(|(low, high)| low..=high),
        mesh: choose_item(
            &[
                MeshKind::Random,
                MeshKind::SmallWorld,
                MeshKind::TwoRegions,
                MeshKind::Ring,
            ],
            rng,
        ),
        ..GeneratorOptions::default()
    })?;
    // Half of the fleets have one.
    scenario.settings.has_grid_meter = site_count.is_multiple_of(2);
    if rng.random_bool(0.3) {
        // Sparse meshes have bridges, leaves and sometimes islands.
        scenario.links.retain(|_| rng.random_bool(0.6));
    }
    if rng.random_bool(0.3) {
        let site = &mut scenario.sites[rng.random_range(0..site_count)];
        let nameplate = &mut site.nameplate;
        match rng.random_range(0..5) {
            0 => site.initial_soc_percent = 0.0,
            1 => site.initial_soc_percent = 100.0,
            2 => nameplate.max_charge = Power::ZERO,
            3 => nameplate.max_discharge = Power::ZERO,
            _ => {
                nameplate.capacity = Energy(nameplate.capacity.0 * 50);
                nameplate.max_charge = Power(nameplate.max_charge.0 * 50);
                nameplate.max_discharge = Power(nameplate.max_discharge.0 * 50);
            }
        }
    }
    Ok(scenario)
}
