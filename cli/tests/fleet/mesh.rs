//! `mesh status`, on real processes.

use crate::harness::{TestFleet, assert_contains, wait_until};
use nexbridge_api::mesh::{LinkState, MeshStatus};
use nexbridge_fleet::host::{HostPlan, Program};
use std::net::UdpSocket;

fn fetch_mesh(fleet: &TestFleet) -> MeshStatus {
    let output = fleet.build_command("mesh status --json").output().unwrap();
    serde_json::from_slice(&output.stdout).unwrap_or_default()
}

#[test]
fn gateway_without_the_majority_does_not_call_the_mesh_healthy() {
    let fleet = TestFleet::create(5, "");
    fleet.run("fleet up");
    fleet.stop_process("g1");
    fleet.stop_process("g2");
    wait_until("`mesh status` fails with the cause", || {
        let output = fleet.build_command("mesh status").output().unwrap();
        output.status.code() == Some(1)
            && String::from_utf8_lossy(&output.stdout).contains("gateway majority")
    });
}

#[test]
fn link_between_two_sites_that_have_left_their_addresses_is_reported_as_dead() {
    // Each of five sites links to all others.
    let fleet = TestFleet::create(5, "--gateways 1");
    fleet.run("fleet up");
    wait_until("the sites are listed", || {
        fetch_mesh(&fleet).summary.is_some()
    });
    assert_contains(
        &fleet.run("mesh status"),
        &["reaches 5 of 5 sites", "0 dead"],
    );

    // The other neighbors learn the new addresses from the handshakes of these two.
    let mut plan = HostPlan::load(&fleet.get_directory()).unwrap();
    let mut old_sockets = Vec::new();
    for name in ["1", "2"] {
        fleet.stop_process(name);
        let Program::Node(launch) = &mut plan.processes.get_mut(name).unwrap().program else {
            panic!("process {name} is not a node");
        };
        let old_address = launch.listen;
        launch.listen.set_port(0);
        old_sockets.push(UdpSocket::bind(old_address).unwrap());
    }
    plan.save(&fleet.get_directory()).unwrap();

    fleet.wait_for_sites(5);
    fleet.wait_for_status("status warns of a dead link", |status| {
        (status.alarms.iter()).any(|alarm| alarm.message.starts_with("Dead links: 1 of"))
    });
    let mut mesh = fetch_mesh(&fleet);
    // Stalls of a busy host degrade links.
    mesh.faulty_links
        .retain(|link| link.state != LinkState::Degraded);
    let [link] = &mesh.faulty_links[..] else {
        panic!("expected one dead link in {mesh:?}");
    };
    assert_eq!(
        (&*link.node_a, &*link.node_b, link.state),
        ("1", "2", LinkState::Dead)
    );
    assert_contains(
        &fleet.run_expecting("mesh status", 1),
        &["1 dead", "1-2             dead for", "2 dead"],
    );
    wait_until("the event is stored", || {
        fleet.run("history events").contains("Dead links: 1-2")
    });
}
