//! Repairs and growth of a running mesh, on real processes.

use crate::harness::{RATINGS, TestFleet, assert_contains, wait_until};
use nexbridge_api::mesh::MeshStatus;
use nexbridge_api::{OutageCause, OutageList, Status};
use nexbridge_fleet::authority::Authority;
use nexbridge_fleet::host::{HostPlan, Program};
use nexbridge_fleet::{ProcessSet, read_current_manifest};
use nexbridge_types::{Manifest, NodeId};
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};

fn read_manifest(fleet: &TestFleet) -> Manifest {
    read_current_manifest(&fleet.get_directory().get_manifest_path()).unwrap()
}

fn list_neighbors(manifest: &Manifest, id: NodeId) -> Vec<NodeId> {
    let neighbors = manifest.build_node_manifest(id).unwrap().neighbors;
    neighbors.iter().map(|member| member.id).collect()
}

#[track_caller]
fn wait_for_mesh(fleet: &TestFleet, description: &str, condition: impl Fn(&MeshStatus) -> bool) {
    let revision = read_manifest(fleet).parameters.revision;
    wait_until(description, || {
        (fleet.fetch_json("mesh status --json")).is_some_and(|mesh: MeshStatus| {
            (mesh.summary).is_some_and(|summary| summary.manifest_revision == revision)
                && condition(&mesh)
        })
    });
}

fn wait_for_service(fleet: &TestFleet, site_count: u32) -> Status {
    fleet.wait_for_status(&format!("{site_count} sites are in service"), |status| {
        status.reachable_site_count == Some(site_count)
            && status.out_of_service_capacity_wh == Some(0)
    })
}

/// Returns a fleet of 12 sites in which `site` has no address, while all of its neighbors have left theirs. Also returns
/// the sockets that keep the old addresses unused. A neighbor's new port is 16 above its old one.
fn strand_site() -> (TestFleet, NodeId, Vec<UdpSocket>) {
    let fleet = TestFleet::create(12, "--gateways 1");
    let manifest = read_manifest(&fleet);
    let site = ((0..12).map(NodeId))
        .filter(|id| {
            list_neighbors(&manifest, *id)
                .iter()
                .all(|peer| !peer.is_gateway())
        })
        .min_by_key(|id| list_neighbors(&manifest, *id).len())
        .unwrap();
    fleet.run("fleet up");
    fleet.run(&format!("fleet set-address {site} --none"));
    wait_for_mesh(&fleet, "all sites are listed", |mesh| {
        mesh.unreachable_site_ids.is_empty()
    });

    let mut plan = HostPlan::load(&fleet.get_directory()).unwrap();
    let mut old_sockets = Vec::new();
    for peer in list_neighbors(&manifest, site) {
        let update = format!("fleet/data/{peer}/manifest-updates/2.update");
        wait_until(&format!("{update} exists"), || {
            fleet.get_path(&update).exists()
        });
        fleet.stop_process(&peer.to_string());
        let Program::Node(launch) = &mut plan.processes.get_mut(&peer.to_string()).unwrap().program
        else {
            panic!("process {peer} is not a node");
        };
        old_sockets.push(UdpSocket::bind(launch.listen).unwrap());
        launch.listen.set_port(launch.listen.port() + 16);
    }
    plan.save(&fleet.get_directory()).unwrap();
    wait_for_mesh(&fleet, "only that site is stranded", |mesh| {
        mesh.stranded_site_ids == [site.0] && mesh.unreachable_site_ids == [site.0]
    });
    (fleet, site, old_sockets)
}

#[test]
fn repair_brings_back_a_site_that_no_neighbor_can_reach() {
    let (fleet, site, _old_sockets) = strand_site();
    let old = read_manifest(&fleet);
    assert_contains(&fleet.run_expecting("mesh status", 1), &["Stranded sites"]);
    assert_contains(
        &fleet.run("status"),
        &["without a path through the mesh: 1"],
    );
    fleet.run("fleet relink --repair --dry-run");
    assert_eq!(read_manifest(&fleet), old);

    assert_contains(&fleet.run("fleet relink --repair"), &["Signed revision 3"]);
    wait_for_service(&fleet, 12);
    fleet.run("fleet check");
    let old_neighbors = list_neighbors(&old, site);
    let new_neighbors = list_neighbors(&read_manifest(&fleet), site);
    assert!(new_neighbors.iter().any(|id| !old_neighbors.contains(id)));
}

#[test]
fn new_address_or_host_name_brings_back_a_site_without_a_new_key() {
    let (fleet, site, old_sockets) = strand_site();
    let process_ids = fleet.read_process_ids();
    let neighbors = list_neighbors(&read_manifest(&fleet), site);
    for (index, (peer, socket)) in neighbors.iter().zip(&old_sockets).enumerate() {
        let host = ["localhost", "127.0.0.1"][index % 2];
        let port = socket.local_addr().unwrap().port() + 16;
        fleet.run(&format!("fleet set-address {peer} {host}:{port}"));
    }
    wait_for_service(&fleet, 12);
    assert_eq!(list_neighbors(&read_manifest(&fleet), site), neighbors);
    assert_eq!(fleet.read_process_ids(), process_ids);
    fleet.assert_refused("fleet set-address g0 --none", "requires an address");
    fleet.assert_refused("fleet set-address 3 localhost", "is invalid");
}

#[test]
fn repeated_relink_publishes_the_revision_that_no_gateway_has_accepted() {
    let fleet = TestFleet::create(5, "--gateways 1");
    let pairs = (0..5).flat_map(|a| (a + 1..5).map(move |b| (a, b)));
    let rows = String::from_iter(pairs.skip(1).map(|(a, b)| format!("{a},{b}\n")));
    std::fs::write(fleet.get_path("new.csv"), format!("site_a,site_b\n{rows}")).unwrap();
    let url = format!("http://127.0.0.1:{}", fleet.first_port);
    let command = &format!("fleet relink --links new.csv --url {url}");
    assert_contains(
        &fleet.run(&format!("{command} --no-publish")),
        &["Signed revision 2"],
    );
    // No gateway runs, so only a command that omits the publication succeeds.
    fleet.run(&format!("{command} --dry-run"));
    fleet.run(&format!("{command} --no-publish"));
    fleet.assert_refused(
        command,
        "revision 2 is saved, but no gateway has accepted it",
    );
    fleet.run("fleet up");
    assert_contains(&fleet.run(command), &["has stored revision 2"]);
}

#[test]
fn relink_keeps_the_key_shares_of_a_stopped_site_unless_it_is_forced() {
    let fleet = TestFleet::create(5, "--gateways 1");
    fleet.run("fleet up");
    fleet.stop_process("0");
    wait_for_mesh(&fleet, "site 0 is unreachable", |mesh| {
        mesh.unreachable_site_ids == [0] && mesh.stranded_site_ids.is_empty()
    });
    // The gateway may not hold the command yet, and every site then counts as live.
    wait_until("the relink names site 0", || {
        (fleet.run("fleet relink --remove 0-1 2-3 --dry-run --force"))
            .contains("a key share: 1 (0).")
    });
    wait_until("the removal is refused", || {
        let mut command = fleet.build_command("fleet relink --remove 0-1 --dry-run");
        let output = command.output().unwrap();
        !output.status.success()
            && String::from_utf8_lossy(&output.stderr).contains("key shares: 1 (0-1).")
    });
    let pairs = (0..5).flat_map(|a| (a + 1..5).map(move |b| (a, b)));
    let rows = pairs.filter(|pair| ![(0, 1), (2, 3)].contains(pair));
    let rows = String::from_iter(rows.map(|(a, b)| format!("{a},{b}\n")));
    std::fs::write(fleet.get_path("new.csv"), format!("site_a,site_b\n{rows}")).unwrap();
    wait_until("a file removes only the other link", || {
        (fleet.run("fleet relink --links new.csv --dry-run")).contains("Remove:  2-3\n")
    });
}

#[test]
fn authority_lists_the_links_that_earlier_revisions_have_removed() {
    let fleet = TestFleet::create(5, "--gateways 1");
    for link in ["0-1", "2-3"] {
        fleet.run(&format!("fleet relink --remove {link} --no-publish"));
    }
    let authority = Authority::open(&fleet.get_directory()).unwrap();
    let expected = [(0, 1), (2, 3)].map(|(a, b)| (NodeId(a), NodeId(b)));
    assert_eq!(authority.read_former_links().unwrap(), expected.into());
}

#[test]
fn address_of_another_member_gives_a_warning() {
    let fleet = TestFleet::create(5, "--gateways 1");
    let address = read_manifest(&fleet).members[2].address.unwrap();
    fleet.run(&format!(
        "site init requests --id 7 --address {address} {RATINGS}"
    ));
    assert_contains(
        &fleet.run("fleet add requests --no-publish"),
        &["same address: 1 (7 and 2)"],
    );
    let output = fleet.run("fleet set-address 7 127.0.1.7:10000 --no-publish");
    assert!(!output.contains("same address"), "{output}");
    let command = format!("fleet set-address 1 {address} --no-publish");
    assert_contains(&fleet.run(&command), &["same address: 1 (1 and 2)"]);
}

#[test]
fn request_with_a_byte_order_mark_and_crlf_is_enrolled() {
    let fleet = TestFleet::create(5, "--gateways 1");
    fleet.run(&format!("site init requests --id 7 {RATINGS}"));
    let path = fleet.get_path("requests/7.enrollment");
    let text = std::fs::read_to_string(&path).unwrap();
    std::fs::write(&path, format!("\u{feff}{}", text.replace('\n', "\r\n"))).unwrap();
    assert_contains(&fleet.run("fleet add requests --no-publish"), &["6 sites"]);
}

#[test]
fn any_of_many_new_sites_joins_and_the_others_are_pending() {
    let fleet = TestFleet::create(5, "--gateways 1");
    fleet.run("fleet up");
    wait_for_service(&fleet, 5);
    wait_for_mesh(&fleet, "all sites are listed", |mesh| {
        mesh.unreachable_site_ids.is_empty()
    });
    let get_address =
        |id: u8| SocketAddr::from((Ipv4Addr::new(127, 0, 1, id), fleet.first_port + 20));
    for id in 100..150 {
        let address = get_address(id);
        fleet.run(&format!(
            "site init requests --id {id} --address {address} {RATINGS}"
        ));
    }
    assert_contains(
        &fleet.run("fleet add requests"),
        &["Signed revision 2: 55 sites"],
    );
    assert_contains(&fleet.run("fleet add requests"), &["enrolled before: 50"]);
    wait_until("the history has the pending sites", || {
        fleet.run("history events").contains("50 sites are pending")
    });

    let battery_address = format!("127.0.0.1:{}", fleet.first_port + 21);
    fleet.write_sites("owners.csv", 100..150);
    let mut owners = ProcessSet::new().unwrap();
    let command = format!("battery --sites owners.csv --listen {battery_address}");
    owners
        .spawn("battery", fleet.build_command(&command))
        .unwrap();
    for (name, id) in [("107", 107), ("123", 123), ("148", 148)] {
        let command = format!(
            "site --key requests/{id}.key --manifest fleet/manifests/{id}.manifest --data data-{id} --listen {} \
             --battery {battery_address} --battery-unit {}",
            get_address(id),
            id - 99
        );
        owners.spawn(name, fleet.build_command(&command)).unwrap();
    }
    wait_for_service(&fleet, 8);
    fleet.wait_for_status("the other sites are pending, without an alarm", |status| {
        status.pending_site_count == 47 && status.alarms.is_empty()
    });
    assert_contains(
        &fleet.run("status"),
        &["Unreachable     0 of 8 sites", "47 more sites"],
    );

    fleet.assert_refused("fleet retire 108", "site 108 is pending");

    // A gateway without its data tells a site that has failed from a pending one by the settlement log.
    owners.kill(&["107"]);
    fleet.stop_process("0");
    let list_faults = || {
        let list: OutageList = fleet.fetch_json("status --unreachable --json")?;
        let faults = list
            .outages
            .iter()
            .filter(|outage| outage.cause != OutageCause::Pending);
        (list.outage_count == 49).then(|| Vec::from_iter(faults.map(|outage| outage.site_id)))
    };
    wait_until("two sites are faults", || {
        list_faults() == Some(vec![0, 107])
    });
    let plan = HostPlan::load(&fleet.get_directory()).unwrap();
    fleet.stop_process("g0");
    for name in ["outages.json", "watchdogs.json"] {
        let _ = std::fs::remove_file(fleet.get_path(&format!("fleet/data/g0/{name}")));
    }
    plan.save(&fleet.get_directory()).unwrap();
    wait_until("they still are", || list_faults() == Some(vec![0, 107]));
    fleet.wait_for_status("only they raise an alarm", |status| {
        (status.alarms.iter()).any(|alarm| alarm.message == "Unreachable sites: 2 of 8")
    });
}
