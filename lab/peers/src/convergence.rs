//! The number of exchanges after which mixing alone gives every site the fleet's totals.

use crate::mixing::{Mixer, MixingRule, list_index_pairs};
use nexbridge_scenario::{FaultAction, Scenario};
use petgraph::unionfind::UnionFind;
use std::collections::HashSet;

pub const MAX_EXCHANGE_COUNT: u32 = 20_000;

/// Returns the largest component without the sites of the first kill, pause or partition.
pub fn extract_remaining_mesh(scenario: &Scenario) -> Scenario {
    let fault = scenario.faults.iter().find(|fault| {
        fault.action.is_kill()
            || matches!(fault.action, FaultAction::Pause | FaultAction::Partition)
    });
    let removed_ids: HashSet<_> = fault.iter().flat_map(|fault| &fault.nodes).collect();
    let mut mesh = Scenario {
        faults: Vec::new(),
        ..scenario.clone()
    };
    mesh.sites.retain(|site| !removed_ids.contains(&site.id));
    let mut components = UnionFind::new(mesh.sites.len());
    for (first, second) in list_index_pairs(&mesh) {
        components.union(first, second);
    }
    let labels = components.into_labeling();
    let mut sizes = vec![0; labels.len()];
    labels.iter().for_each(|label| sizes[*label] += 1);
    let largest_label = (0..sizes.len()).max_by_key(|label| sizes[*label]);
    let mut labels = labels.into_iter();
    mesh.sites.retain(|_| labels.next() == largest_label);
    let ids: HashSet<_> = mesh.sites.iter().map(|site| site.id).collect();
    (mesh.links).retain(|(first, second)| ids.contains(first) && ids.contains(second));
    mesh
}

/// Returns the exchanges until every site's estimate of the summed capacity is within
/// `relative_error`, or `None` after `MAX_EXCHANGE_COUNT`. One site
/// starts with all of the weight. `seed` selects that site and the losses.
pub fn count_exchanges(
    mesh: &Scenario,
    rule: MixingRule,
    relative_error: f64,
    seed: u64,
) -> Option<u32> {
    let site_count = mesh.sites.len();
    let capacities = mesh
        .sites
        .iter()
        .map(|site| site.nameplate.capacity.0 as f64);
    let total_capacity: f64 = capacities.clone().sum();
    let mut masses: Vec<_> = capacities.map(|capacity| [capacity, 0.0]).collect();
    masses[(seed as usize).checked_rem(site_count)?][1] = 1.0;
    let mut mixer = Mixer::new(mesh, rule, masses, seed);
    let exchange_duration_s = mesh.settings.round_trip_ms / 2e3;
    (1..=MAX_EXCHANGE_COUNT).find(|count| {
        mixer.run_exchange(f64::from(*count) * exchange_duration_s);
        (0..site_count)
            .all(|index| (mixer.get_ratio(index) / total_capacity - 1.0).abs() <= relative_error)
    })
}
