//! Makes the partitions that loss bursts cause known to the checkers.
//!
//! A burst on a bridge splits the mesh as a `partition` fault does, but the checkers derive the
//! components from the fault list alone. Listing each such split gives them the true components.

use super::faults::round_to_ms;
use crate::components::label_components;
use nexbridge_scenario::{Delivery, Fault, FaultAction, NetworkModel, Scenario};
use nexbridge_types::Manifest;
use rand::Rng;
use std::collections::{BTreeMap, BTreeSet};

/// Two shorter bursts in a row stay below the link timeout.
const MIN_BURST_S: f64 = 0.15;
const STEP_S: f64 = 0.05;

/// Returns one fault per period in which bursts cut a set of nodes off from its component.
pub fn find_burst_partitions(
    scenario: &Scenario,
    manifest: &Manifest,
    network: &NetworkModel,
    rng: &mut impl Rng,
) -> Vec<Fault> {
    let mut partitions: Vec<Fault> = Vec::new();
    if scenario.settings.loss_burst_s < MIN_BURST_S {
        return partitions;
    }
    for step in 0..(scenario.settings.duration_s / STEP_S) as u32 {
        let time_s = round_to_ms(f64::from(step) * STEP_S);
        let stops = scenario.faults.iter().filter(|fault| {
            fault.is_active(time_s)
                && (fault.action.is_kill() || fault.action == FaultAction::Pause)
        });
        let stopped: BTreeSet<_> = stops.flat_map(|fault| &fault.nodes).collect();
        let is_listed_down =
            |a, b| stopped.contains(&a) || network.get_loss_percent(time_s, a, b) >= 100.0;
        let listed_labels = label_components(manifest, is_listed_down);
        // With bursts, whether a datagram is dropped depends on the time and not on `rng`.
        let true_labels = label_components(manifest, |a, b| {
            is_listed_down(a, b) || network.route_datagram(rng, time_s, a, b) == Delivery::Drop
        });
        let mut pieces = BTreeMap::<_, Vec<_>>::new();
        for (index, member) in manifest.members.iter().enumerate() {
            // The piece that contains the listed component's representative is the remainder.
            if true_labels[index] != true_labels[listed_labels[index]] {
                pieces
                    .entry(true_labels[index])
                    .or_default()
                    .push(member.id);
            }
        }
        for nodes in pieces.into_values() {
            let is_open = |fault: &&mut Fault| {
                fault.nodes == nodes && fault.get_end_s() > time_s - STEP_S / 2.0
            };
            match partitions.iter_mut().rfind(is_open) {
                Some(fault) => fault.duration_s = Some(round_to_ms(time_s + STEP_S - fault.time_s)),
                None => partitions.push(Fault {
                    time_s,
                    action: FaultAction::Partition,
                    nodes,
                    duration_s: Some(STEP_S),
                    value: None,
                }),
            }
        }
    }
    partitions
}
