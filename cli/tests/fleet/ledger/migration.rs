//! A fleet of release 0.1.0 with pending records continues, and no energy or money is lost.

use super::release_0_1_0::{VERIFY_ALL, assert_output};
use super::subtract_shares;
use crate::harness::{TestFleet, assert_contains, wait_until};
use nexbridge_fleet::address::Connectivity;
use nexbridge_fleet::authority::Authority;
use nexbridge_fleet::change::Change;
use nexbridge_fleet::host::Program;
use nexbridge_fleet::{Role, read_manifest, read_secret_key, write_manifest, write_node_manifest};
use nexbridge_types::Signed;
use serde_json::Value;
use std::fs;
use std::net::SocketAddr;
use std::time::UNIX_EPOCH;

const SITES: [u32; 5] = [0, 1, 2, 3, 4];
const WEIGHTS_KWH: [f64; 5] = [2000.0, 1000.0, 3000.0, 2000.0, 500.0];
const FIXTURE_FIRST_PORT: u16 = 31_400;
/// 2027-01-08T20:00:00Z, half an hour after the fixture's fleet stopped.
const RESTART_TIME_S: f64 = 1_799_438_400.0;
const TARIFF: f64 = 0.1;

/// Moves the ports from `first_port` on to free ones, and sets the clocks to `restart_time_s`.
pub fn adapt_to_this_host(fleet: &TestFleet, first_port: u16, restart_time_s: f64) {
    let move_port = |address: &mut SocketAddr| {
        address.set_port(address.port() - first_port + fleet.first_port);
    };
    let directory = fleet.get_directory();
    let authority = read_secret_key(&directory.get_authority_key_path()).unwrap();
    let mut manifest = read_manifest(&directory.get_manifest_path()).unwrap().value;
    // The parameters of an upgraded fleet name its gateways' addresses, so those change only by a revision.
    let gateways = manifest.parameters.gateway_members.clone();
    for gateway in &gateways {
        let mut connectivity = Connectivity::from(gateway);
        connectivity.address.iter_mut().for_each(move_port);
        let mut authority = Authority::open(&directory).unwrap();
        (authority.commit_change(&Change::SetAddress(gateway.id, connectivity))).unwrap();
        manifest = authority.get_manifest().clone();
    }
    let addresses = manifest
        .members
        .iter_mut()
        .filter(|member| gateways.iter().all(|gateway| gateway.id != member.id))
        .flat_map(|member| &mut member.address);
    addresses.for_each(move_port);
    for excerpt in manifest.build_node_manifests() {
        let path = directory.get_node_manifest_path(excerpt.member.id);
        write_node_manifest(&path, &Signed::new(excerpt, &authority)).unwrap();
    }
    write_manifest(
        &directory.get_manifest_path(),
        &Signed::new(manifest, &authority),
    )
    .unwrap();

    let offset_path = fleet.get_path("clock-offset").display().to_string();
    let offset_s = restart_time_s - UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
    fs::write(&offset_path, offset_s.to_string()).unwrap();
    fleet.edit_plan(|plan| {
        for (name, entry) in &mut plan.processes {
            match &mut entry.program {
                Program::BatterySimulator { listen } => move_port(listen),
                Program::Node(launch) => {
                    move_port(&mut launch.listen);
                    match &mut launch.role {
                        Role::Site { battery, .. } => move_port(battery),
                        Role::Gateway { http } => move_port(http),
                    }
                    entry.extra_arguments = vec!["--clock-offset-file".into(), offset_path.clone()];
                    // It continues the clock of the boot that wrote it, if that is this one.
                    fs::remove_file(fleet.get_path(&format!("fleet/data/{name}/clock.json")))
                        .unwrap();
                }
            }
        }
    });
    fleet.keep_battery_state();
}

#[test]
fn migrated_fleet_bills_every_metered_watt_hour_once() {
    let fleet = TestFleet::extract_release("0.1.0");
    fleet.run("fleet upgrade --throughput-price-per-kwh 0");
    adapt_to_this_host(&fleet, FIXTURE_FIRST_PORT, RESTART_TIME_S);
    // Site 4 returns late, after the others have migrated.
    let mut late_entry = None;
    fleet.edit_plan(|plan| late_entry = plan.processes.remove("4"));
    fleet.run("fleet up");
    fleet.wait_for_new_interval(&SITES[..4]);
    fleet.edit_plan(|plan| _ = plan.processes.insert("4".into(), late_entry.unwrap()));
    fleet.wait_for_sites(5);
    fleet.idle_sites(&SITES);
    let close = fleet.close_ended_period("--with-gateways statements");

    // A site keeps its old shares, and the rest of the fleet's energy is divided by weight.
    let mut beyond_old_shares_kwh = Vec::new();
    for (site, [discharged_kwh, charged_kwh]) in fleet.read_meters().into_iter().enumerate() {
        let arguments = format!("ledger statement --json --data fleet/data/{site}");
        let bill: Value = fleet.fetch_json(&arguments).unwrap();
        let get_kwh = |object: &Value, name: &str| object[name].as_f64().unwrap() / 1e3;
        let old = &bill["before_migration"];
        let billed_kwh =
            get_kwh(old, "saved_wh") + get_kwh(&bill, "saved_wh") + get_kwh(&bill, "pending_wh");
        let shares_kwh = get_kwh(old, "fair_share_wh") + get_kwh(&bill, "fair_share_wh");
        let difference_kwh = billed_kwh + shares_kwh - (discharged_kwh - charged_kwh);
        assert!(
            difference_kwh.abs() < 0.002,
            "site {site} is off by {difference_kwh} kWh: {bill:#}"
        );
        beyond_old_shares_kwh.push(discharged_kwh - charged_kwh - get_kwh(old, "fair_share_wh"));
    }
    let positions_kwh = subtract_shares(&beyond_old_shares_kwh, &WEIGHTS_KWH);
    close.assert_amounts(&Vec::from_iter(
        positions_kwh.iter().map(|kwh| kwh * TARIFF),
    ));

    fleet.run("fleet down");
    fleet.sign_statements("both-versions", &SITES);
    let positions = fleet.close_month("--period 0 both-versions");
    assert_eq!(
        positions.get_money(1, "position"),
        close.get_money(1, "position")
    );
    for site in SITES {
        let arguments = format!("ledger export --data fleet/data/{site} --content v1-records");
        assert_output(&fleet, &arguments, &format!("expected/{site}-records.csv"));
    }
    assert_contains(&fleet.run(VERIFY_ALL), &["their sum: 0 Wh, problems: 0"]);
}

/// Returns each site's amount under the share rule, from the meters and its shares under release 0.1.0.
fn compute_expected_amounts(fleet: &TestFleet) -> Vec<f64> {
    let subtract_old_share = |(site, [discharged_kwh, charged_kwh]): (usize, [f64; 2])| {
        let bytes = fs::read(fleet.get_path(&format!("expected/{site}-statement.json"))).unwrap();
        let statement: Value = serde_json::from_slice(&bytes).unwrap();
        discharged_kwh - charged_kwh - statement["fair_share_wh"].as_f64().unwrap() / 1e3
    };
    let energies_kwh = Vec::from_iter(
        fleet
            .read_meters()
            .into_iter()
            .enumerate()
            .map(subtract_old_share),
    );
    Vec::from_iter(
        subtract_shares(&energies_kwh, &WEIGHTS_KWH)
            .iter()
            .map(|kwh| kwh * TARIFF),
    )
}

/// Waits until the site exports every record that it had saved under release 0.1.0.
#[track_caller]
fn wait_for_old_records(fleet: &TestFleet, site: u32) {
    let path = fleet.get_path(&format!("expected/{site}-records.csv"));
    let expected = fs::read_to_string(path).unwrap();
    let arguments = format!("ledger export --data fleet/data/{site} --content v1-records");
    wait_until("the site has regained its records of release 0.1.0", || {
        let records = fleet.read_output(&arguments);
        (expected.lines().filter(|line| line.ends_with(",true"))).all(|line| records.contains(line))
    });
}

#[track_caller]
fn assert_close_follows_meters(fleet: &TestFleet) {
    fleet.idle_sites(&SITES);
    fleet.sign_statements("recovered", &SITES);
    let close = fleet.close_ended_period("--with-gateways recovered");
    close.assert_amounts(&compute_expected_amounts(fleet));
}

/// The opening receipt follows the backup, so the first receipt bills the energy since then again.
#[test]
fn restored_site_regains_its_records_of_release_0_1_0() {
    let fleet = TestFleet::extract_release("0.1.0");
    fleet.run("fleet upgrade --throughput-price-per-kwh 0");
    adapt_to_this_host(&fleet, FIXTURE_FIRST_PORT, RESTART_TIME_S);
    fleet.run("site restore --data fleet/data/1 backup-1");
    fleet.run("fleet up");
    fleet.wait_for_new_interval(&[1]);
    assert_output(
        &fleet,
        "ledger export --data fleet/data/1 --content v1-records",
        "expected/1-records.csv",
    );
    assert_close_follows_meters(&fleet);
}

/// Site 2 has changed its key under that release.
#[test]
fn emptied_site_regains_its_records_of_release_0_1_0() {
    let fleet = TestFleet::extract_release("0.1.0");
    fleet.run("fleet upgrade --throughput-price-per-kwh 0");
    adapt_to_this_host(&fleet, FIXTURE_FIRST_PORT, RESTART_TIME_S);
    fleet.run("fleet up");
    fleet.wait_for_new_interval(&SITES);
    fleet.run("fleet down");
    for suffix in ["", "-wal", "-shm"] {
        let path = fleet.get_path(&format!("fleet/data/2/ledger.sqlite{suffix}"));
        if path.exists() {
            fs::remove_file(path).unwrap();
        }
    }
    fleet.run("fleet up");
    fleet.wait_for_new_interval(&SITES);
    wait_for_old_records(&fleet, 2);
    assert_close_follows_meters(&fleet);
}
