//! Draws nested zones whose limits bind, and changes of those limits among the faults.

use super::faults::round_to_ms;
use super::fleet::choose_item;
use nexbridge_scenario::{Fault, FaultAction, LimitChange, Scenario};
use nexbridge_types::Power;
use nexbridge_types::limit::LimitKind;
use nexbridge_types::zone::{Direction, Zone, ZoneId};
use rand::Rng;

/// Of a zone's ratings.
const MANIFEST_SHARES: [Option<f64>; 8] = [
    None,
    Some(0.0),
    Some(0.05),
    Some(0.2),
    Some(0.2),
    Some(0.5),
    Some(0.9),
    Some(2.0),
];
const OPERATOR_SHARES: [Option<f64>; 6] =
    [None, Some(0.0), Some(0.02), Some(0.1), Some(0.1), Some(0.4)];

fn sum_ratings(scenario: &Scenario, zone_id: ZoneId) -> f64 {
    let zoning = &scenario.zoning;
    let members = scenario.sites.iter().filter(|site| {
        (zoning
            .zones
            .iterate_path(zoning.site_zones.get(&site.id).copied()))
        .any(|(id, _)| id == zone_id)
    });
    members
        .map(|site| site.nameplate.get_rating().0 as f64)
        .sum()
}

pub fn add_zones(scenario: &mut Scenario, rng: &mut impl Rng) {
    let zone_count = rng.random_range(1..=6);
    for id in 0..zone_count {
        let zone = Zone {
            name: format!("z{id}").parse().expect("it is a valid name"),
            parent: (id > 0 && rng.random_bool(0.6)).then(|| ZoneId(rng.random_range(0..id))),
            limits: [None; 2],
        };
        scenario.zoning.zones.insert(ZoneId(id), zone);
    }
    let zoned_share = choose_item(&[0.5, 0.9, 1.0], rng);
    for (index, site) in scenario.sites.iter().enumerate() {
        if index == 0 || rng.random_bool(zoned_share) {
            (scenario.zoning.site_zones).insert(site.id, ZoneId(rng.random_range(0..zone_count)));
        }
    }
    for id in (0..zone_count).map(ZoneId) {
        let rating_w = sum_ratings(scenario, id);
        let limits = [(); 2].map(|()| {
            Some(Power(
                (choose_item(&MANIFEST_SHARES, rng)? * rating_w) as i64,
            ))
        });
        scenario
            .zoning
            .zones
            .entry(id)
            .and_modify(|zone| zone.limits = limits);
    }
    // An outage that lasts long enough for the others to get its sites' envelopes.
    if rng.random_bool(0.6) {
        scenario.faults.push(Fault {
            time_s: round_to_ms(rng.random_range(1.0..25.0)),
            duration_s: Some(round_to_ms(rng.random_range(20.0..55.0))),
            action: choose_item(
                &[
                    FaultAction::Kill,
                    FaultAction::Pause,
                    FaultAction::Partition,
                ],
                rng,
            ),
            nodes: (scenario.sites.iter().map(|site| site.id))
                .step_by(rng.random_range(3..8))
                .collect(),
            value: None,
        });
    }
    let mut times_s = Vec::new();
    for _ in 0..rng.random_range(0..=4) {
        let fault = &scenario.faults[rng.random_range(0..scenario.faults.len())];
        let near_fault_s = fault.time_s + rng.random_range(-3.0..6.0);
        times_s.push(round_to_ms(
            choose_item(&[near_fault_s, rng.random_range(0.0..90.0)], rng).max(0.5),
        ));
    }
    times_s.sort_by(f64::total_cmp);
    times_s.dedup();
    let (mut id, mut direction) = (ZoneId(0), Direction::Export);
    for time_s in times_s {
        // Half of the changes replace the previous one.
        if rng.random() {
            (id, direction) = (
                ZoneId(rng.random_range(0..zone_count)),
                choose_item(&Direction::ALL, rng),
            );
        }
        let share = choose_item(&OPERATOR_SHARES, rng);
        scenario.zone_limits.push(LimitChange {
            time_s,
            kind: LimitKind::Zone(scenario.zoning.zones[&id].name, direction),
            power: share.map(|share| Power((share * sum_ratings(scenario, id)) as i64)),
        });
    }
}
