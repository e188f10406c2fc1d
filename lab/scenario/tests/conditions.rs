//! The network model, the fault timeline and the setpoint schedule.

use nexbridge_scenario::FaultAction::{self, *};
use nexbridge_scenario::{
    Delivery, DiskState, Fault, NetworkModel, NodeChange, Scenario, SetpointRow, Settings,
    build_timeline,
};
use nexbridge_types::{NodeId, Power};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

fn build_fault(
    action: FaultAction,
    ids: &[u32],
    time_s: f64,
    end_s: f64,
    value: Option<f64>,
) -> Fault {
    Fault {
        time_s,
        action,
        nodes: ids.iter().copied().map(NodeId).collect(),
        duration_s: Some(end_s - time_s),
        value,
    }
}

/// The outcomes of 200,000 datagrams on one link, sent 0.1 s apart.
fn route_datagrams(settings: &Settings) -> Vec<Delivery> {
    let (network, rng) = (
        NetworkModel::new(settings, &[], 1),
        &mut ChaCha8Rng::seed_from_u64(1),
    );
    (0..200_000)
        .map(|index| network.route_datagram(rng, f64::from(index) / 10.0, NodeId(0), NodeId(1)))
        .collect()
}

#[test]
fn rates_and_delays_follow_the_settings() {
    let deliveries = route_datagrams(&Settings {
        duplicate_percent: 10.0,
        reorder_percent: 5.0,
        ..Settings::default()
    });
    let get_percent = |copy_count| {
        deliveries
            .iter()
            .filter(|delivery| delivery.into_iter().count() == copy_count)
            .count() as f64
            / 2000.0
    };
    assert!((get_percent(0) - 2.0).abs() < 0.15 && (get_percent(2) - 9.8).abs() < 0.3);
    let delays_ms: Vec<_> = deliveries
        .into_iter()
        .flatten()
        .map(|delay| delay.as_secs_f64() * 1e3)
        .collect();
    assert!(
        delays_ms
            .iter()
            .all(|delay_ms| (20.0..=25.0).contains(delay_ms) || (30.0..=35.0).contains(delay_ms))
    );
    let mean_ms = delays_ms.iter().sum::<f64>() / delays_ms.len() as f64;
    assert!((mean_ms - 23.0).abs() < 0.05, "{mean_ms}");
}

#[test]
fn bursts_keep_the_loss_rate() {
    let deliveries = route_datagrams(&Settings {
        loss_burst_s: 1.0,
        ..Settings::default()
    });
    let bursts = deliveries
        .split(|delivery| *delivery != Delivery::Drop)
        .map(<[_]>::len);
    assert!(
        bursts
            .clone()
            .all(|datagram_count| datagram_count % 10 == 0)
    );
    assert!((3400..4600).contains(&bursts.sum::<usize>()));
}

#[test]
fn overlapping_network_faults_combine() {
    let faults = [
        build_fault(Partition, &[0, 1], 10.0, 30.0, None),
        build_fault(Partition, &[1, 2], 20.0, 40.0, None),
        build_fault(Loss, &[1], 0.0, 15.0, Some(30.0)),
        build_fault(LossOutbound, &[3], 0.0, 50.0, Some(50.0)),
    ];
    let network = NetworkModel::new(&Settings::default(), &faults, 1);
    let list_losses = |source, destination| {
        [-1.0, 5.0, 12.0, 17.0, 25.0, 35.0, 40.0].map(|time_s| {
            network.get_loss_percent(time_s, NodeId(source), NodeId(destination)) as u32
        })
    };
    assert_eq!(list_losses(0, 1), [2, 30, 30, 2, 100, 100, 2]);
    assert_eq!(list_losses(1, 2), [2, 30, 100, 100, 100, 2, 2]);
    assert_eq!(list_losses(3, 4), [2, 50, 50, 50, 50, 50, 50]);
    assert_eq!(list_losses(4, 3), [2; 7]);
}

fn list_changes(faults: &[(FaultAction, f64, f64, Option<f64>)]) -> Vec<(f64, NodeChange)> {
    let faults: Vec<_> = faults
        .iter()
        .map(|&(action, time_s, end_s, value)| build_fault(action, &[0], time_s, end_s, value))
        .collect();
    let events = build_timeline(&faults, 100.0).into_iter();
    events
        .flat_map(|event| {
            event
                .changes
                .into_iter()
                .map(move |(_, change)| (event.time_s, change))
        })
        .collect()
}

#[test]
fn overlapping_node_faults_resolve_to_state_changes() {
    let faults = [
        (Pause, 1.0, 9.0, None),
        (Wipe, 2.0, 4.0, None),
        (Kill, 4.0, 6.0, None),
        (Kill, 20.0, 20.0, None),
        (Kill, 30.0, 100.0, None),
    ];
    let expected = [
        (1.0, NodeChange::Pause),
        (2.0, NodeChange::Kill),
        (6.0, NodeChange::Restart(DiskState::Wiped)),
        (6.0, NodeChange::Pause),
        (9.0, NodeChange::Resume),
        (20.0, NodeChange::Kill),
        (20.0, NodeChange::Restart(DiskState::Intact)),
        (30.0, NodeChange::Kill),
    ];
    assert_eq!(list_changes(&faults), expected);

    let offsets = [(1.0, 60.0), (2.0, 50.0), (3.0, -10.0), (4.0, 0.0)]
        .map(|(time_s, offset_s)| (time_s, NodeChange::SetClockOffset(offset_s)));
    assert_eq!(
        list_changes(&[
            (ClockSkew, 1.0, 3.0, Some(60.0)),
            (ClockSkew, 2.0, 4.0, Some(-10.0))
        ]),
        offsets
    );

    let derate = |percent| NodeChange::StartBatteryFault(BatteryDerate, Some(percent));
    let expected = [
        (1.0, derate(50.0)),
        (2.0, derate(20.0)),
        (3.0, derate(50.0)),
        (4.0, NodeChange::EndBatteryFault(BatteryDerate)),
    ];
    assert_eq!(
        list_changes(&[
            (BatteryDerate, 1.0, 4.0, Some(50.0)),
            (BatteryDerate, 2.0, 3.0, Some(20.0))
        ]),
        expected
    );
}

#[test]
fn schedule_repeats_each_setpoint_every_10_seconds() {
    let build_rows = |rows: &[(f64, i64)]| {
        rows.iter()
            .map(|&(time_s, power_w)| SetpointRow {
                time_s,
                power: Power(power_w),
            })
            .collect()
    };
    let scenario = Scenario {
        setpoints: build_rows(&[(0.0, 1), (20.0, 2), (45.5, 3), (70.0, 4)]),
        ..Scenario::default()
    };
    let expected: Vec<_> = build_rows(&[
        (0.0, 1),
        (10.0, 1),
        (20.0, 2),
        (30.0, 2),
        (40.0, 2),
        (45.5, 3),
        (55.5, 3),
        (65.5, 3),
    ]);
    assert_eq!(scenario.build_setpoint_schedule(), expected);
}

#[test]
fn link_faults_affect_only_the_links_between_listed_nodes() {
    let pairs = [(1, 2), (2, 1), (1, 3), (3, 2)];
    for (action, expected) in [
        (LinkLoss, [100.0, 100.0, 2.0, 2.0]),
        (LinkLossOneWay, [100.0, 2.0, 2.0, 2.0]),
    ] {
        let faults = [build_fault(action, &[1, 2], 5.0, 6.0, Some(100.0))];
        let network = NetworkModel::new(&Settings::default(), &faults, 1);
        let list_losses = |time_s| {
            pairs.map(|(source, destination)| {
                network.get_loss_percent(time_s, NodeId(source), NodeId(destination))
            })
        };
        assert_eq!(list_losses(5.5), expected, "{action}");
        assert_eq!(list_losses(6.0), [2.0; 4], "{action}");
    }
}

#[test]
fn kill_with_battery_stops_the_battery_of_a_running_and_of_a_dead_site() {
    let faults = [
        build_fault(Kill, &[1], 1.0, 3.0, None),
        build_fault(KillWithBattery, &[1, 2], 2.0, 4.0, None),
    ];
    let events = build_timeline(&faults, 10.0);
    let stop = NodeChange::StartBatteryFault(KillWithBattery, None);
    let restart = NodeChange::Restart(DiskState::Intact);
    let [first, second] = [NodeId(1), NodeId(2)];
    assert_eq!(
        events[1].changes,
        [(first, stop), (second, NodeChange::Kill), (second, stop)]
    );
    assert_eq!(events[2].changes, []);
    assert_eq!(events[3].changes, [(first, restart), (second, restart)]);
}
