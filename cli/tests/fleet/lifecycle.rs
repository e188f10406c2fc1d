//! `fleet up`, `down` and `restart`.

use crate::harness::{TestFleet, wait_until};
use crate::support::send_signal;
use nexbridge_api::{OutageCause, OutageList};
use nexbridge_fleet::ProcessSet;
use nexbridge_fleet::host::{HostPlan, find_supervisor};
use std::fs;
use std::io::Write;
use std::net::UdpSocket;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;

#[test]
fn supervisor_restarts_processes_and_down_leaves_none() {
    let fleet = TestFleet::create(6, "");
    fleet.run("fleet up");
    fleet.run("status");
    // 6 sites, 3 gateways, the battery simulator and the supervisor.
    assert_eq!(fleet.count_processes(), 11);
    fleet.assert_refused("fleet up", "already up");
    fleet.wait_for_sites(6);

    let before = fleet.read_process_ids();
    send_signal("KILL", before["2"]);
    wait_until("site 2 has restarted", || {
        fleet
            .read_process_ids()
            .get("2")
            .is_some_and(|id| *id != before["2"])
    });
    fleet.run("fleet restart --nodes 4,g1 --pause 1");
    fleet.wait_for_sites(6);
    let after = fleet.read_process_ids();
    let restarted: Vec<_> = after
        .keys()
        .filter(|name| after[*name] != before[*name])
        .collect();
    assert_eq!(restarted, ["2", "4", "g1"]);

    fs::write(fleet.get_path("fleet/manifests/0.manifest"), "corrupt").unwrap();
    fleet.assert_refused("fleet restart --nodes 0,1 --pause 1", "stayed up");
    assert_eq!(fleet.read_process_ids()["1"], before["1"]);

    assert!(fleet.run("fleet down").contains("Stopped"));
    assert_eq!(fleet.count_processes(), 0);
    assert!(fleet.run("fleet down").contains("not up"));
}

#[test]
fn rolling_restart_continues_after_nodes_that_are_retired_meanwhile() {
    let fleet = TestFleet::create(6, "");
    fleet.run("fleet up");
    let before = fleet.read_process_ids();
    let has_restarted =
        |name: &str| (fleet.read_process_ids().get(name)).is_some_and(|id| *id != before[name]);
    std::thread::scope(|scope| {
        scope.spawn(|| fleet.run("fleet restart --nodes 1,2,4 --pause 5"));
        wait_until("site 1 has restarted", || has_restarted("1"));
        // The last step of a retirement.
        let mut plan = HostPlan::load(&fleet.get_directory()).unwrap();
        plan.processes.retain(|name, _| name != "1" && name != "2");
        plan.save(&fleet.get_directory()).unwrap();
    });
    assert!(has_restarted("4"));
}

#[test]
fn sites_that_are_terminated_in_an_idle_fleet_are_listed_as_maintenance() {
    let fleet = TestFleet::create(6, "");
    fleet.run("fleet up");
    fleet.wait_for_sites(6);
    for name in ["1", "2", "3"] {
        fleet.stop_process(name);
    }
    let mut causes = Vec::new();
    wait_until("three sites are listed as unreachable", || {
        let list: Option<OutageList> = fleet.fetch_json("status --unreachable --json");
        let outages = (list.iter().filter(|list| list.is_current)).flat_map(|list| &list.outages);
        causes = Vec::from_iter(
            outages
                .filter(|outage| !outage.is_reachable)
                .map(|outage| outage.cause),
        );
        causes.len() == 3
    });
    assert_eq!(causes, [OutageCause::Maintenance; 3]);
}

#[test]
fn failed_start_names_the_cause_and_leaves_no_process() {
    let fleet = TestFleet::create(4, "");
    let port = fleet.first_port + 2;
    let socket = UdpSocket::bind(("127.0.0.1", port)).unwrap();
    fleet.assert_refused(
        "fleet up",
        &format!("process 2 cannot use UDP address 127.0.0.1:{port}"),
    );
    drop(socket);
    fs::remove_file(fleet.get_path("fleet/keys/3.key")).unwrap();
    fleet.assert_refused("fleet up", "3.key");
    assert_eq!(fleet.count_processes(), 0);
}

#[test]
fn killed_supervisor_leaves_no_process_and_the_fleet_starts_again() {
    let fleet = TestFleet::create(1, "--gateways 1");
    fleet.run("fleet up");
    let supervisor_id = find_supervisor(&fleet.get_directory()).unwrap().unwrap();
    let process_ids = Vec::from_iter(
        fleet
            .read_process_ids()
            .into_values()
            .chain([supervisor_id]),
    );
    send_signal("KILL", supervisor_id);
    crate::support::wait_for_exits(&process_ids);
    assert_eq!(fleet.count_processes(), 0);
    fleet.run("fleet up");
    fleet.wait_for_sites(1);
}

/// Returns the summed power of the batteries, every 10 ms until now.
fn read_power_samples(fleet: &TestFleet) -> Vec<f64> {
    let text = fs::read_to_string(fleet.get_path("traces/power.csv")).unwrap_or_default();
    let lines = (text.split_inclusive('\n').skip(1)).filter_map(|line| line.strip_suffix('\n'));
    lines
        .map(|line| line.split_once(',').unwrap().1.parse().unwrap())
        .collect()
}

#[test]
fn rolling_restart_keeps_the_metered_power_within_tolerance() {
    const COMMANDED_W: f64 = 3e6;
    let is_within_tolerance = |power_w: &f64| (power_w - COMMANDED_W).abs() <= 0.01 * COMMANDED_W;
    let fleet = TestFleet::create(6, "");
    let mut plan = HostPlan::load(&fleet.get_directory()).unwrap();
    plan.processes.get_mut("battery").unwrap().extra_arguments = vec![
        "--output".into(),
        fleet.get_path("traces").display().to_string(),
    ];
    plan.save(&fleet.get_directory()).unwrap();
    fleet.run("fleet up");
    let mut operator = ProcessSet::new().unwrap();
    let command = fleet.build_command("setpoint 3MW --hold 10min");
    operator.spawn("operator", command).unwrap();
    let mut start_index = 0;
    wait_until("the power has been within tolerance for 3 s", || {
        let samples = read_power_samples(&fleet);
        start_index = samples.len();
        start_index > 300 && samples[start_index - 300..].iter().all(is_within_tolerance)
    });

    fleet.run("fleet restart --nodes 1,4,g0,g1,g2");
    fleet.wait_for_sites(6);
    let samples = read_power_samples(&fleet).split_off(start_index);
    // Each of the five nodes is observed for 3 s.
    assert!(samples.len() > 1_000);
    // Means over 1 s, because a loaded machine may delay one site's write during a ramp.
    for (index, window) in samples.windows(100).enumerate() {
        let mean_w = window.iter().sum::<f64>() / 100.0;
        assert!(
            is_within_tolerance(&mean_w),
            "{mean_w} W from sample {index}"
        );
    }
}

#[test]
fn gateway_dispatches_while_its_log_is_blocked() {
    let fleet = TestFleet::create(5, "--gateways 1");
    let (directory, program) = (fleet.get_directory(), env!("CARGO_BIN_EXE_nexbridge"));
    let mut gateway = HostPlan::load_command(program.as_ref(), &directory, "g0").unwrap();
    fleet.run("fleet up");
    fleet.stop_process("g0");
    let (mut log, _reader) = UnixStream::pair().unwrap();
    log.set_nonblocking(true).unwrap();
    while log.write(&[0]).is_ok() {}
    log.set_nonblocking(false).unwrap();
    gateway.stderr(OwnedFd::from(log));
    let mut processes = ProcessSet::new().unwrap();
    processes.spawn("g0", gateway).unwrap();
    fleet.wait_for_sites(5);
    let operator = fleet.build_command("setpoint 3MW --hold 10min");
    processes.spawn("operator", operator).unwrap();
    fleet.wait_for_power(3_000_000);
}
