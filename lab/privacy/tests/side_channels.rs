//! Non-interference: a wiretap's view must be the same whatever the charge levels are.

use nexbridge_protocol::Direction;
use nexbridge_scenario::{
    Fault, FaultAction, FaultPreset, GeneratorOptions, Settings, generate_scenario,
};
use nexbridge_simulator::{CaptureKind, Simulation, SimulationOptions};
use nexbridge_types::NodeId;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

const DURATION_S: f64 = 60.0;

/// Per sender and recipient, the time and length of each datagram.
type Traffic = BTreeMap<(NodeId, NodeId), Vec<(f64, usize)>>;

/// Indexed by the seed, modulo the length.
const FAULT_PRESETS: [&[FaultPreset]; 4] = [
    &[],
    &[FaultPreset::Kill, FaultPreset::Partition],
    &[FaultPreset::Wipe, FaultPreset::Pause],
    &[FaultPreset::Rollback, FaultPreset::GatewayKill],
];

fn capture_traffic(seed: u64, initial_percent: RangeInclusive<f64>, faults: &[Fault]) -> Traffic {
    let mut scenario = generate_scenario(&GeneratorOptions {
        site_count: 12,
        seed,
        settings: Settings {
            duration_s: DURATION_S,
            settlement_interval_s: 15,
            ..Settings::default()
        },
        initial_soc_percent: Some(initial_percent),
        fault_presets: FAULT_PRESETS[seed as usize % FAULT_PRESETS.len()].to_vec(),
        fault_period_s: 18.0,
        ..GeneratorOptions::default()
    })
    .unwrap();
    scenario.faults.extend_from_slice(faults);
    let options = SimulationOptions {
        seed,
        ..SimulationOptions::default()
    };
    let mut simulation = Simulation::new(&scenario, options).unwrap();
    let ids: Vec<_> = (simulation.get_manifest().members.iter())
        .map(|member| member.id)
        .collect();
    ids.iter()
        .for_each(|id| simulation.start_capture(*id, None));
    simulation.advance_to(DURATION_S);
    let mut traffic = Traffic::new();
    for id in ids {
        for capture in simulation.drain_captures(id) {
            if (capture.kind, capture.direction) == (CaptureKind::Ciphertext, Direction::Sent) {
                let datagrams = traffic.entry((id, capture.peer)).or_default();
                datagrams.push((capture.time_s, capture.bytes.len()));
            }
        }
    }
    traffic
}

/// Compares the traffic at each of `level_ranges` with that at 50%, and reports the first difference.
fn assert_same_traffic(seed: u64, level_ranges: &[RangeInclusive<f64>], faults: &[Fault]) {
    let expected = capture_traffic(seed, 50.0..=50.0, faults);
    assert!(expected.values().map(Vec::len).sum::<usize>() > 1000);
    for initial_percent in level_ranges {
        let traffic = capture_traffic(seed, initial_percent.clone(), faults);
        let first_difference = (traffic.iter())
            .filter_map(|(link, datagrams)| {
                let (a, b) = datagrams
                    .iter()
                    .zip(&expected[link])
                    .find(|(a, b)| a != b)?;
                Some((a.0.min(b.0), link, a, b))
            })
            .min_by(|left, right| left.0.total_cmp(&right.0));
        if let Some((_, link, a, b)) = first_difference {
            panic!(
                "seed {seed}, levels {initial_percent:?}%, link {link:?}: {a:?}, expected {b:?}"
            );
        }
        assert!(
            traffic == expected,
            "seed {seed}: the counts of datagrams differ"
        );
    }
}

#[test]
fn sizes_and_times_do_not_depend_on_charge_levels() {
    let level_ranges = [20.0..=80.0, 0.0..=3.0, 97.0..=100.0];
    // With seed 61, a restarted site starts an epoch between two battery readings.
    for seed in [0, 1, 2, 3, 61] {
        assert_same_traffic(seed, &level_ranges, &[]);
    }
}

/// A site distrusts a reading of 0% after a restart, which must not delay its entry into service.
#[test]
fn sizes_and_times_do_not_show_that_a_restarted_battery_is_empty() {
    for seed in 0..12 {
        assert_same_traffic(seed, &[0.0..=0.0], &[]);
    }
}

/// The levels decide whether and when the faulty battery's limit binds.
#[test]
fn sizes_and_times_do_not_show_that_a_faulty_battery_withholds_power() {
    for (seed, action, value) in [
        (0, FaultAction::BatteryDerate, Some(40.0)),
        (4, FaultAction::BatteryIgnore, None),
    ] {
        let fault = Fault {
            time_s: 12.0,
            action,
            nodes: vec![NodeId(3)],
            duration_s: Some(25.0),
            value,
        };
        assert_same_traffic(seed, &[20.0..=80.0], &[fault]);
    }
}
