//! Draws revisions that move links among the faults.

use super::faults::round_to_ms;
use super::fleet::choose_item;
use crate::simulation::revisions::check_revisions;
use nexbridge_scenario::check::are_relinks_neutral;
use nexbridge_scenario::{RelinkRow, Scenario};
use nexbridge_types::{Manifest, NodeId};
use rand::Rng;
use rand::seq::IndexedRandom;

/// Replaces links a-b and c-d with a-c and b-d, which keeps every degree. It omits the swaps that the authority would
/// refuse, and those that change what a fault separates.
pub fn draw_relinks(
    mut scenario: Scenario,
    (manifest, gateway_links): (&Manifest, &[(NodeId, NodeId)]),
    rng: &mut impl Rng,
) -> Scenario {
    let (duration_s, interval_s) = (
        scenario.settings.duration_s,
        scenario.settings.settlement_interval_s,
    );
    let mut times_s = Vec::from_iter((0..rng.random_range(2..=5)).map(|_| {
        let time_s = rng.random_range(0.0..duration_s - 10.0);
        let near_clearing_s = time_s - time_s % f64::from(interval_s) + rng.random_range(-4.0..4.0);
        let fault_s = scenario
            .faults
            .choose(rng)
            .map_or(time_s, |fault| fault.time_s);
        let near_fault_s = fault_s + rng.random_range(-4.0..4.0);
        round_to_ms(choose_item(&[time_s, near_clearing_s, near_fault_s], rng).max(0.0))
    }));
    times_s.sort_by(f64::total_cmp);
    let mut links = scenario.links.clone();
    for time_s in times_s {
        for _ in 0..choose_item(&[2, 8, 40], rng) {
            let Some([(a, b), (c, d)]) = links.choose_multiple_array(rng) else {
                return scenario;
            };
            let order_link = |a: NodeId, b: NodeId| (a.min(b), a.max(b));
            let (removed, added) = ([(a, b), (c, d)], [order_link(a, c), order_link(b, d)]);
            let row_count = scenario.relinks.len();
            for (is_added, pair) in [(false, removed), (true, added)] {
                (scenario.relinks).extend(pair.map(|link| RelinkRow {
                    time_s,
                    is_added,
                    link,
                }));
            }
            if added.iter().all(|link| !links.contains(link))
                && check_revisions(manifest, &scenario.relinks).is_ok()
                && are_relinks_neutral(&scenario, gateway_links)
            {
                links.retain(|link| !removed.contains(link));
                links.extend(added);
            } else {
                scenario.relinks.truncate(row_count);
            }
        }
    }
    scenario
}
