//! `nexbridge fleet zone`, `limit ZONE` and `status --zones`.

use crate::harness::{TestFleet, assert_contains, wait_until};
use nexbridge_api::zone::ZoneList;
use nexbridge_api::{LimitState, Status};
use std::fs;
use std::process::Stdio;

/// The sites have no profile, so each leaves 5% of its envelope to the error of its gain.
fn delivers_about(status: &Status, expected_w: i64) -> bool {
    (status.delivered_w).is_some_and(|power_w| power_w.abs_diff(expected_w) < 20_000)
}

#[test]
fn zones_are_defined_limited_and_removed_on_a_running_fleet() {
    let fleet = TestFleet::create(16, "");
    fleet.run("fleet up");
    let mut holder = (fleet
        .build_command("setpoint 4MW --hold 10min")
        .stdout(Stdio::null()))
    .spawn()
    .unwrap();
    fleet.wait_for_power(4_000_000);
    assert_contains(&fleet.run("status --zones"), &["The fleet has no zones"]);
    fleet.run("fleet zone set north --sites 0-15 --export 2MW --import 2MW");
    fleet.run("fleet zone set feeder --parent north --sites 0,2-3 --export 1MW");
    fleet.wait_for_status("the zone holds back the command", |status| {
        let is_measured =
            |list: ZoneList| list.zone_count == 2 && list.zones[0].power_w > Some(1_850_000);
        delivers_about(status, 1_900_000)
            && fleet
                .fetch_json("status --zones --json")
                .is_some_and(is_measured)
    });
    // Each command asks the gateway with the newest figures, and the others get a zone's first power an epoch later.
    let mut table = String::new();
    wait_until("the table shows that the limit binds", || {
        table = fleet.run("status --zones");
        table.contains("BINDING")
    });
    assert_contains(
        &table,
        &["  feeder  3      private", "HOLD BACK THE COMMAND"],
    );
    assert_contains(
        &fleet.run("limit North --export 1MW --import 0W"),
        &[
            "Limit of 1 MW export from North: delivered",
            "Limit of 0 W import into North: delivered",
        ],
    );
    fleet.wait_for_status("the lower limit binds", |status| {
        delivers_about(status, 950_000)
    });
    assert_contains(&fleet.run("status --zones"), &["1 MW (lowered)"]);
    assert_contains(
        &fleet.run("limit fleet --clear"),
        &["No gateway that has answered had a limit"],
    );
    assert_contains(
        &fleet.run_expecting("limit south --export 1MW", 1),
        &["has no zone `south`"],
    );
    fleet.assert_refused("limit fleet --export 1MW", "limit a zone");
    fleet.assert_refused("limit north --circulating 1MW", "limits the whole fleet");
    fleet.assert_refused("fleet zone set north --parent feeder", "form a cycle");
    fleet.assert_refused(
        "fleet zone set north --sites 15-16",
        "site 16 is not a member",
    );
    assert_contains(
        &fleet.run("status --events"),
        &["The limit of 1 MW export from North applies"],
    );
    assert_contains(
        &fleet.run("history zones"),
        &[
            "time,zone,power_w,export_limit_w,import_limit_w",
            ",north,,1000000,0",
        ],
    );

    fleet.run("fleet down");
    fleet.run("fleet up");
    fleet.wait_for_status("the limits have outlasted the restart", |status| {
        status.limits.len() == 2
            && status
                .limits
                .iter()
                .all(|held| held.state == LimitState::Delivered)
            && delivers_about(status, 950_000)
    });
    assert_contains(
        &fleet.run("limit north --clear"),
        &["Released the limit of 1 MW export"],
    );
    fleet.run("fleet zone remove feeder");
    fleet.run("fleet zone remove north");
    assert_eq!(fleet.wait_for_power(4_000_000).zones, None);
    holder.kill().unwrap();
    holder.wait().unwrap();
}

#[test]
fn zones_come_from_files_and_their_export_imports_without_a_change() {
    let fleet = TestFleet::create_empty();
    fleet.write_sites("sites.csv", 0..6);
    let sites = fs::read_to_string(fleet.get_path("sites.csv")).unwrap();
    let lines = sites.lines().zip(["zone", "a", "a", "b", "", "b", "a"]);
    let sites = Vec::from_iter(lines.map(|(line, zone)| format!("{line},{zone}")));
    fs::write(fleet.get_path("sites.csv"), sites.join("\n")).unwrap();
    fleet.assert_refused("fleet init --sites sites.csv", "zone `a` is not defined");
    let zones = "zone,parent,max_export_kw,max_import_kw\na,,1500,\nb,a,700,300\n";
    fs::write(fleet.get_path("zones.csv"), zones).unwrap();
    fleet.run("fleet init --sites sites.csv --zones zones.csv");
    fleet.run("fleet zone export --output exported");
    assert_eq!(
        fs::read_to_string(fleet.get_path("exported/zones.csv")).unwrap(),
        zones
    );
    let import =
        "fleet zone import exported/zones.csv --sites exported/site-zones.csv --no-publish";
    assert_contains(&fleet.run(import), &["Nothing was signed"]);
    fleet.run("fleet zone unassign 0-1 --no-publish");
    assert_contains(&fleet.run(import), &["Signed revision 3"]);
    fleet.run("site init owner --id 6 --address 127.0.0.1:9 --capacity-kwh 10 --max-charge-kw 5 --max-discharge-kw 5");
    fleet.run("fleet add owner/6.enrollment --zone B --no-publish");
    fleet.run("fleet zone export --output exported");
    assert_contains(
        &fs::read_to_string(fleet.get_path("exported/site-zones.csv")).unwrap(),
        &["\n6,b\n"],
    );
    fs::write(
        fleet.get_path("zones.csv"),
        zones.replace("b,a,700,300\n", ""),
    )
    .unwrap();
    fleet.assert_refused(
        "fleet zone import zones.csv --no-publish",
        "the zone of site 2 does not exist",
    );
}
