//! Draws bursts of overlapping faults.
//!
//! The faults of a burst start and end within 3 s of each other, or last into a later burst. Bursts
//! are far enough apart for P1's deadline of 10 s to expire between them.

use super::fleet::choose_item;
use nexbridge_scenario::{Fault, FaultAction, Scenario};
use nexbridge_types::NodeId;
use rand::Rng;
use rand::seq::IteratorRandom;

const BURST_COUNT: usize = 4;
const BURST_LENGTH_S: f64 = 3.0;
const BURST_SPACING_S: std::ops::Range<f64> = 14.0..18.0;

pub fn generate_faults(scenario: &Scenario, rng: &mut impl Rng) -> Vec<Fault> {
    let mut burst_times_s = vec![rng.random_range(1.0..18.0)];
    for index in 1..BURST_COUNT {
        burst_times_s.push(burst_times_s[index - 1] + rng.random_range(BURST_SPACING_S));
    }
    let has_battery_faults = rng.random_bool(0.3);
    let mut faults = Vec::new();
    let unreliable_gateway = draw_unreliable_gateway(scenario, rng);
    for (index, burst_s) in burst_times_s.iter().enumerate() {
        for _ in 0..rng.random_range(1..=4) {
            let (action, value) = match has_battery_faults && rng.random_bool(0.4) {
                true => draw_battery_action(rng),
                false => draw_node_action(rng),
            };
            // Heavy partial loss makes links flap, and no deadline can hold while it lasts.
            let is_flapping = action.is_network()
                && value.is_some_and(|percent| (20.0..100.0).contains(&percent));
            let last_index = if is_flapping || rng.random() {
                index
            } else {
                rng.random_range(index..BURST_COUNT)
            };
            let mut times_s = [*burst_s, burst_times_s[last_index]]
                .map(|time_s| time_s + rng.random_range(0.0..BURST_LENGTH_S));
            times_s.sort_by(f64::total_cmp);
            let mut nodes = draw_nodes(scenario, action.is_battery(), rng);
            if matches!(action, FaultAction::Wipe | FaultAction::Rollback) {
                nodes.retain(|id| !id.is_gateway() || Some(*id) == unreliable_gateway);
            }
            if nodes.is_empty() {
                continue;
            }
            let repetition_count = if last_index == index && rng.random_bool(0.25) {
                rng.random_range(2..=5)
            } else {
                1
            };
            let duration_s = (times_s[1] - times_s[0]) / f64::from(2 * repetition_count - 1);
            faults.extend((0..repetition_count).map(|repetition| Fault {
                time_s: round_to_ms(times_s[0] + f64::from(2 * repetition) * duration_s),
                action,
                nodes: nodes.clone(),
                duration_s: Some(round_to_ms(duration_s)),
                value,
            }));
        }
    }
    faults.extend(draw_absence(scenario, rng));
    faults
}

/// Up to 2% of the sites never run. A fleet of thousands always has some, and a small one may have one.
fn draw_absence(scenario: &Scenario, rng: &mut impl Rng) -> Option<Fault> {
    let max_count = scenario.sites.len() / 50;
    let count = match max_count {
        0 => usize::from(rng.random_bool(0.3)),
        _ => rng.random_range(1..=max_count),
    };
    let mut nodes = (scenario.sites.iter().map(|site| site.id)).choose_multiple(rng, count);
    nodes.sort_unstable();
    (count > 0).then_some(Fault {
        time_s: 0.0,
        action: FaultAction::Kill,
        nodes,
        duration_s: None,
        value: None,
    })
}

/// The only gateway that may lose its disk. The log tolerates one bad disk at a time, and a greater
/// loss takes a manifest revision.
pub fn draw_unreliable_gateway(scenario: &Scenario, rng: &mut impl Rng) -> Option<NodeId> {
    let gateway_count = scenario.settings.gateway_count;
    (gateway_count > 2).then(|| NodeId::from_gateway_index(rng.random_range(0..gateway_count)))
}

/// Keeps a time unchanged when the scenario is saved and loaded.
pub fn round_to_ms(time_s: f64) -> f64 {
    (time_s * 1e3).round() / 1e3
}

fn draw_node_action(rng: &mut impl Rng) -> (FaultAction, Option<f64>) {
    use FaultAction::*;
    let action = choose_item(
        &[
            Kill,
            Kill,
            Pause,
            Pause,
            Partition,
            Partition,
            Wipe,
            Rollback,
            Loss,
            LossOutbound,
            ClockSkew,
        ],
        rng,
    );
    let value = match action {
        Loss | LossOutbound => Some(choose_item(&[10.0, 40.0, 80.0, 100.0, 100.0], rng)),
        ClockSkew => Some(choose_item(
            &[-86_400.0, -300.0, -3.0, 3.0, 300.0, 86_400.0],
            rng,
        )),
        _ => None,
    };
    (action, value)
}

fn draw_battery_action(rng: &mut impl Rng) -> (FaultAction, Option<f64>) {
    use FaultAction::*;
    let actions = [
        BatteryTrip,
        BatteryDerate,
        BatteryIgnore,
        BatterySilent,
        ChargeSteps,
        ChargeZero,
        MeterZero,
        MeterReset,
        MeterRollover,
    ];
    let action = choose_item(&actions, rng);
    let value = match action {
        BatteryDerate => Some(choose_item(&[10.0, 50.0], rng)),
        ChargeSteps => Some(1.0),
        _ => None,
    };
    (action, value)
}

/// One node, a few, or up to all of them.
fn draw_nodes(scenario: &Scenario, is_site_only: bool, rng: &mut impl Rng) -> Vec<NodeId> {
    let sites = scenario.sites.iter().map(|site| site.id);
    let gateways = (0..scenario.settings.gateway_count).map(NodeId::from_gateway_index);
    let candidates: Vec<_> = match rng.random_range(0..4) {
        _ if is_site_only => sites.collect(),
        0 => gateways.collect(),
        1 => sites.collect(),
        _ => sites.chain(gateways).collect(),
    };
    let max_count = choose_item(
        &[1, 3, if is_site_only { 3 } else { candidates.len() }],
        rng,
    );
    let count = rng.random_range(1..=max_count);
    let mut nodes = candidates.into_iter().choose_multiple(rng, count);
    nodes.sort_unstable();
    nodes
}
