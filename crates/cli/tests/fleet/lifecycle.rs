//! `fleet up`, `down` and `restart`.

use crate::harness::{TestFleet, kill_process, wait_until};
use nexbridge_fleet::host::find_supervisor;
use std::fs;
use std::net::UdpSocket;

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
    kill_process(before["2"]);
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
    kill_process(find_supervisor(&fleet.get_directory()).unwrap().unwrap());
    wait_until("all processes have ended", || fleet.count_processes() == 0);
    fleet.run("fleet up");
    fleet.wait_for_sites(1);
}
