//! Draws a fleet that settles often, and faults that strike while it does.

use super::faults::{draw_unreliable_gateway, round_to_ms};
use super::fleet::{SMALL_SITE_COUNTS, choose_item, generate_fleet};
use anyhow::Result;
use nexbridge_scenario::{Fault, FaultAction, PriceRow, Scenario};
use nexbridge_types::NodeId;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use std::num::NonZeroU32;

pub struct Timing {
    /// The settlement interval is one of these.
    intervals_s: [u32; 3],
    /// Faults start and end before this time, unless they last forever.
    fault_end_s: f64,
    /// Leaves 30 s to recover, and then one more clearing with its 30 s.
    duration_s: f64,
    /// From an interval's end until its records are saved, without faults.
    clearing_duration_s: f64,
}

pub const SHORT_INTERVALS: Timing = Timing {
    intervals_s: [10, 10, 20],
    fault_end_s: 80.0,
    duration_s: 135.0,
    clearing_duration_s: 6.0,
};

/// From 60 s, a clearing has the same `ClearingTimes` as with the default interval.
pub const LONG_INTERVALS: Timing = Timing {
    intervals_s: [60, 60, 45],
    fault_end_s: 140.0,
    duration_s: 215.0,
    clearing_duration_s: 16.0,
};

pub fn generate_scenario(timing: &Timing, rng: &mut impl Rng) -> Result<Scenario> {
    let interval_s = choose_item(&timing.intervals_s, rng);
    let mut scenario = generate_fleet(rng, SMALL_SITE_COUNTS, timing.duration_s, interval_s)?;
    let settings = &mut scenario.settings;
    settings.period_interval_count = NonZeroU32::new(choose_item(&[0, 1, 2, 3], rng));
    settings.round_trip_ms = choose_item(&[settings.round_trip_ms, 40.0, 200.0], rng);
    let price_times_s = (0..timing.duration_s as u32).step_by(interval_s as usize);
    let prices = price_times_s.map(|time_s| PriceRow {
        time_s: time_s.into(),
        price_micros_per_kwh: rng.random_range(-200_000..900_000) * choose_item(&[0, 1, 1, 1], rng),
    });
    scenario.prices = prices.collect();
    let unreliable_gateway = draw_unreliable_gateway(&scenario, rng);
    for _ in 0..rng.random_range(3..=12) {
        let fault = draw_fault(&scenario, timing, unreliable_gateway, rng);
        // A lost disk during a partition loses every copy of the newest records on one side.
        if fault.action == FaultAction::Partition && rng.random_bool(0.5) {
            scenario.faults.push(Fault {
                time_s: round_to_ms(fault.time_s + rng.random_range(0.0..2.0)),
                action: FaultAction::Wipe,
                nodes: fault
                    .nodes
                    .iter()
                    .copied()
                    .filter(|id| !id.is_gateway())
                    .collect(),
                duration_s: Some(1.0),
                value: None,
            });
        }
        scenario.faults.push(fault);
    }
    add_adjustment_faults(&mut scenario, rng);
    scenario.faults.retain(|fault| !fault.nodes.is_empty());
    Ok(scenario)
}

/// Adds causes of adjustments to the sites of the drawn faults. An approval has the times of its fault, so that it excuses nothing.
fn add_adjustment_faults(scenario: &mut Scenario, rng: &mut impl Rng) {
    use FaultAction::*;
    let drawn = Vec::from_iter(
        scenario
            .faults
            .iter()
            .filter(|fault| fault.duration_s.is_some())
            .cloned(),
    );
    for mut fault in drawn {
        if !rng.random_bool(0.2) {
            continue;
        }
        fault.nodes.retain(|id| !id.is_gateway());
        fault.action = choose_item(&[Adjust, MeterStall, MeterZero, BatterySilent], rng);
        if fault.action == Adjust {
            fault.value = Some(rng.random_range(1..1_000).into());
        } else {
            fault.time_s = round_to_ms((fault.time_s - rng.random_range(0.0..20.0)).max(1.0));
            fault.duration_s = Some(round_to_ms(rng.random_range(1.0..20.0)));
        }
        scenario.faults.push(fault);
    }
}

fn draw_fault(
    scenario: &Scenario,
    timing: &Timing,
    unreliable_gateway: Option<NodeId>,
    rng: &mut impl Rng,
) -> Fault {
    use FaultAction::*;
    let interval_s = f64::from(scenario.settings.settlement_interval_s);
    let mut time_s = rng.random_range(1.0..timing.fault_end_s - 10.0);
    if rng.random_bool(0.7) {
        time_s = (time_s / interval_s).floor() * interval_s
            + rng.random_range(0.0..timing.clearing_duration_s);
    }
    let max_duration_s = choose_item(&[1.0, 5.0, 40.0], rng);
    let duration_s = rng.random_range(0.05..max_duration_s);
    let mut duration_s = Some(round_to_ms(f64::min(
        duration_s,
        timing.fault_end_s - time_s,
    )));
    let gateways = (0..scenario.settings.gateway_count).map(NodeId::from_gateway_index);
    let gateway_count = rng.random_range(1..=gateways.len());
    let gateways = gateways.choose_multiple(rng, gateway_count);
    let sites = draw_neighborhood(scenario, rng);
    let (action, mut nodes) = match rng.random_range(0..12) {
        0..=2 => (choose_item(&[Wipe, Wipe, Rollback], rng), sites),
        3..=4 => (
            choose_item(&[Wipe, Rollback], rng),
            Vec::from_iter(unreliable_gateway),
        ),
        5 => (choose_item(&[Kill, Pause, Partition], rng), gateways),
        6 => (choose_item(&[Kill, Pause], rng), sites),
        7 => {
            duration_s = None;
            (Kill, sites.into_iter().take(2).collect())
        }
        8..=9 => (Partition, sites),
        10 => (
            choose_item(&[Partition, Kill], rng),
            [sites, gateways].concat(),
        ),
        _ => (
            choose_item(&[MeterReset, MeterRollover, MeterZero, BatterySilent], rng),
            sites,
        ),
    };
    nodes.sort_unstable();
    Fault {
        time_s: round_to_ms(time_s),
        action,
        nodes,
        duration_s,
        value: None,
    }
}

/// A connected group of sites, from one site to all of them.
fn draw_neighborhood(scenario: &Scenario, rng: &mut impl Rng) -> Vec<NodeId> {
    let site_count = scenario.sites.len();
    let max_count = choose_item(&[1, 2, site_count / 3 + 1, site_count], rng);
    let mut group = vec![scenario.sites.choose(rng).expect("a fleet has sites").id];
    while group.len() < max_count {
        let directed_links = scenario.links.iter().flat_map(|&(a, b)| [(a, b), (b, a)]);
        let outgoing = directed_links.filter(|(a, b)| group.contains(a) && !group.contains(b));
        match outgoing.choose(rng) {
            Some((_, neighbor)) => group.push(neighbor),
            None => break,
        }
    }
    group
}
