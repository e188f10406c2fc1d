//! The gateways' settlement log and prices, on real processes.

use crate::harness::{TestFleet, assert_contains, wait_until};
use nexbridge_api::quantity::format_time;
use nexbridge_api::settlement::SettlementState;
use nexbridge_client::{ClientOptions, GatewayClient};
use nexbridge_fleet::host::HostPlan;
use nexbridge_settlement::{Acknowledgement, Price, Schedule, encode};
use nexbridge_types::NodeId;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

const SITE_COUNT: u32 = 4;

impl TestFleet {
    pub fn create_client(&self, indexes: impl IntoIterator<Item = u16>) -> GatewayClient {
        let build_url = |index| format!("http://127.0.0.1:{}", self.first_port + index);
        let urls = indexes.into_iter().map(build_url).collect();
        GatewayClient::new(&ClientOptions {
            urls,
            ..ClientOptions::default()
        })
        .unwrap()
    }
}

#[track_caller]
fn wait_for_state(fleet: &TestFleet, indexes: &[u16], expected: SettlementState) {
    let client = fleet.create_client(indexes.iter().copied());
    wait_until(
        &format!("one of the gateways {indexes:?} is {expected:?}"),
        || {
            (0..indexes.len()).any(|index| {
                client
                    .fetch_settlement_status(index)
                    .is_ok_and(|status| status.state == expected)
            })
        },
    );
}

/// Every interval is a period, so this returns all acknowledgements that `client` has.
fn fetch_history(client: &GatewayClient) -> Option<Vec<Acknowledgement>> {
    let mut history = Vec::new();
    for header in client.fetch_periods().ok()? {
        let receipts = client.fetch_period_receipts(header.value.period).ok()?;
        let acknowledgements = receipts.iter().map(|receipt| receipt.acknowledgement.value);
        history.extend(acknowledgements.filter(|acknowledgement| acknowledgement.sequence > 0));
    }
    Some(history)
}

/// Waits until gateway `index` has everything in `history` unchanged, and a newer receipt of every site.
#[track_caller]
fn extend_history(fleet: &TestFleet, index: u16, history: &mut Vec<Acknowledgement>) {
    let client = fleet.create_client([index]);
    let last_interval = history.iter().map(|saved| saved.next_interval).max();
    let mut current = Vec::new();
    wait_until(
        &format!("g{index} has the old receipts and newer ones"),
        || {
            current = fetch_history(&client).unwrap_or_default();
            let has_newer = |site| {
                current.iter().any(|saved| {
                    saved.site == NodeId(site) && Some(saved.next_interval) > last_interval
                })
            };
            history.iter().all(|saved| current.contains(saved)) && (0..SITE_COUNT).all(has_newer)
        },
    );
    *history = current;
}

/// Passes the data directory of each of `names` to `change` while their processes are stopped.
fn change_disks(fleet: &TestFleet, names: &[&str], change: impl Fn(&Path)) {
    let plan = HostPlan::load(&fleet.get_directory()).unwrap();
    names.iter().for_each(|name| fleet.stop_process(name));
    names
        .iter()
        .for_each(|name| change(&fleet.get_path(&format!("fleet/data/{name}"))));
    plan.save(&fleet.get_directory()).unwrap();
}

fn remove_directory(path: &Path) {
    fs::remove_dir_all(path).unwrap();
}

#[test]
fn receipts_survive_an_old_an_empty_and_a_corrupt_gateway_disk() {
    let fleet = TestFleet::create(SITE_COUNT, "--settlement-interval 6 --period-intervals 1");
    fleet.run("fleet up");
    let mut history = Vec::new();
    extend_history(&fleet, 0, &mut history);
    let backup_path = fleet.get_path("backup");
    let create_backup = |path: &Path| {
        let status = Command::new("cp")
            .arg("-a")
            .args([path, &backup_path])
            .status();
        assert!(status.unwrap().success());
    };
    let restore_backup = |path: &Path| {
        remove_directory(path);
        fs::rename(&backup_path, path).unwrap();
    };
    fleet.run("gateway backup --data fleet/data/g0 backup");
    extend_history(&fleet, 0, &mut history);

    // All restart at once, and one of them from its backup.
    change_disks(&fleet, &["g0", "g1", "g2"], |path| {
        if path.ends_with("g0") {
            restore_backup(path);
        }
    });
    extend_history(&fleet, 0, &mut history);
    change_disks(&fleet, &["g1"], remove_directory);
    extend_history(&fleet, 1, &mut history);
    change_disks(&fleet, &["g2"], |path| {
        remove_directory(&path.join("settlement"));
        fs::create_dir(path.join("settlement")).unwrap();
        fs::write(path.join("settlement/pool.sqlite"), [0x5a; 8192]).unwrap();
    });
    extend_history(&fleet, 2, &mut history);
    wait_until("g0 has archived a segment", || {
        let entries = fs::read_dir(fleet.get_path("fleet/data/g0/settlement/archive"));
        let mut names = entries
            .into_iter()
            .flatten()
            .flatten()
            .map(|entry| entry.file_name());
        names.any(|name| name.to_string_lossy().starts_with("period-"))
    });
    assert!(history.iter().any(|saved| saved.matched_links != 0));

    // With g2 lost, a restart of the others needs no waiver, but an old disk does.
    fleet.stop_process("g2");
    change_disks(&fleet, &["g0"], |_| {});
    change_disks(&fleet, &["g1"], create_backup);
    (0..2).for_each(|index| extend_history(&fleet, index, &mut history));
    change_disks(&fleet, &["g1"], restore_backup);
    wait_for_state(&fleet, &[1], SettlementState::Recovering);
    fleet.run("fleet waive g2");
    extend_history(&fleet, 1, &mut history);
}

/// Returns the files of `directory` whose names contain `part`.
fn list_files(directory: &Path, part: &str) -> Vec<PathBuf> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    let entries = entries.filter(|entry| entry.file_name().to_string_lossy().contains(part));
    entries.map(|entry| entry.path()).collect()
}

/// Makes g2 the leader: while g0 is stopped, the only other voter lacks committed entries and cannot win.
fn elect_last_gateway(fleet: &TestFleet, history: &mut Vec<Acknowledgement>) {
    let mut plan = HostPlan::load(&fleet.get_directory()).unwrap();
    fleet.stop_process("g1");
    // The receipts of the first call may have been committed before g1 stopped.
    (0..2).for_each(|_| extend_history(fleet, 2, history));
    fleet.stop_process("g0");
    plan.processes.remove("g0");
    plan.save(&fleet.get_directory()).unwrap();
    let client = fleet.create_client([1]);
    wait_until("g1 follows g2", || {
        let status = client.fetch_settlement_status(0);
        status.is_ok_and(|status| status.description.starts_with("g2 leads"))
    });
}

#[test]
fn truncated_segments_and_a_flipped_price_are_repaired_and_reach_no_other_gateway() {
    const PRICE: Price = Price(123_456);
    let fleet = TestFleet::create(SITE_COUNT, "--settlement-interval 6 --period-intervals 1");
    fleet.run("fleet up");
    wait_for_state(&fleet, &[0], SettlementState::Running);
    fleet.run("prices set 0.123456");
    let mut history = Vec::new();
    let list_archive = |name| {
        list_files(
            &fleet.get_path(&format!("fleet/data/{name}/settlement/archive")),
            ".segment",
        )
    };
    while list_archive("g2").is_empty() {
        extend_history(&fleet, 2, &mut history);
    }
    let segment_path = list_archive("g2").remove(0);
    let segment = fs::read(&segment_path).unwrap();
    change_disks(&fleet, &["g2"], |path| {
        fs::write(&segment_path, &segment[..segment.len() / 2]).unwrap();

        for state_path in list_files(&path.join("settlement/segments"), ".state") {
            let (mut content, price) = (fs::read(&state_path).unwrap(), encode(&PRICE));
            let offset = content
                .windows(price.len())
                .position(|bytes| bytes == price);
            content[offset.unwrap() + price.len() - 1] ^= 0x40;
            fs::write(state_path, content).unwrap();
        }
    });
    extend_history(&fleet, 2, &mut history);

    // The leader takes the price of each header from its own state.
    let complete_plan = HostPlan::load(&fleet.get_directory()).unwrap();
    elect_last_gateway(&fleet, &mut history);
    (0..2).for_each(|_| extend_history(&fleet, 2, &mut history));
    complete_plan.save(&fleet.get_directory()).unwrap();
    extend_history(&fleet, 0, &mut history);

    // Afterward every copy descends from that of g2.
    for (index, name) in [(0, "g0"), (1, "g1")] {
        change_disks(&fleet, &[name], remove_directory);
        extend_history(&fleet, index, &mut history);
    }
    wait_until("g2 has repaired its segment", || {
        fs::read(&segment_path).unwrap() == segment
    });
    for index in 0..3 {
        let headers = fleet.create_client([index]).fetch_headers(0).unwrap();
        let prices = headers
            .iter()
            .map(|header| header.energy_price_micros_per_kwh);
        let prices = Vec::from_iter(prices.skip_while(|price| *price != PRICE.0));
        assert!(
            prices.len() > 3 && prices.iter().all(|price| *price == PRICE.0),
            "{prices:?}"
        );
    }
}

#[test]
fn backup_of_the_only_gateway_while_it_runs_has_its_certified_receipts() {
    let fleet = TestFleet::create(
        SITE_COUNT,
        "--gateways 1 --settlement-interval 6 --period-intervals 1",
    );
    fleet.run("fleet up");
    let mut history = Vec::new();
    (0..4).for_each(|_| extend_history(&fleet, 0, &mut history));
    fleet.run("gateway backup --data fleet/data/g0 backup");
    fleet.run("fleet down");
    // The sites would show anything that the gateway has saved since the backup.
    remove_directory(&fleet.get_path("fleet/data"));
    fs::create_dir(fleet.get_path("fleet/data")).unwrap();
    fs::rename(fleet.get_path("backup"), fleet.get_path("fleet/data/g0")).unwrap();
    fleet.run("fleet up");
    extend_history(&fleet, 0, &mut history);
}

#[test]
fn sites_rebuild_the_log_after_every_gateway_has_lost_its_disk() {
    let fleet = TestFleet::create(SITE_COUNT, "--settlement-interval 6 --period-intervals 1");
    fleet.run("fleet up");
    let mut history = Vec::new();
    (0..3).for_each(|index| extend_history(&fleet, index, &mut history));
    // The sites restart too, so their evidence has to come from their ledgers.
    fleet.run("fleet down");
    for name in ["g0", "g1", "g2"] {
        remove_directory(&fleet.get_path(&format!("fleet/data/{name}")));
    }
    fleet.run("fleet up");
    wait_for_state(&fleet, &[0, 1, 2], SettlementState::DataLost);
    let manifest = nexbridge_fleet::read_manifest(&fleet.get_directory().get_manifest_path());
    let schedule = Schedule::new(&manifest.unwrap().value.parameters);
    let outage_interval = schedule.get_interval(nexbridge_node::read_wall_clock(None));
    fleet.run("fleet rebuild-log");
    wait_for_state(&fleet, &[0, 1, 2], SettlementState::Restoring);
    wait_until("an interval of the outage has ended", || {
        nexbridge_node::read_wall_clock(None) > schedule.get_end_time(outage_interval)
    });
    let [start_time, future_time] =
        [0, 100].map(|offset| format_time(schedule.get_start_time(outage_interval + offset).0));
    let rows = format!("start_time,price_per_kwh\n{start_time},0.77\n{future_time},0.2\n");
    fs::write(fleet.get_path("prices.csv"), rows).unwrap();
    fleet.run("prices import prices.csv");
    extend_history(&fleet, 0, &mut history);
    let headers = fleet.create_client(0..1).fetch_headers(outage_interval);
    assert_eq!(headers.unwrap()[0].energy_price_micros_per_kwh, 770_000);
    change_disks(&fleet, &["2"], remove_directory);
    extend_history(&fleet, 1, &mut history);
}

#[test]
fn published_prices_reach_the_headers() {
    let fleet = TestFleet::create(SITE_COUNT, "--settlement-interval 2");
    fleet.run("fleet up");
    wait_for_state(&fleet, &[0], SettlementState::Running);
    let client = fleet.create_client(0..3);
    let parameters = nexbridge_fleet::read_manifest(&fleet.get_directory().get_manifest_path())
        .unwrap()
        .value
        .parameters;
    let schedule = Schedule::new(&parameters);
    let first = schedule.get_interval(nexbridge_node::read_wall_clock(None)) + 5;
    let format_start = |offset| format_time(schedule.get_start_time(first + offset).0);
    let rows = format!(
        "Start time;Price per MWh\n{};-12,5\n{};80\n",
        format_start(0),
        format_start(2)
    );
    fs::write(fleet.get_path("prices.csv"), rows).unwrap();
    fleet.run("fleet operator create-key other.key");
    fleet.assert_refused(
        "prices import prices.csv --key other.key",
        "not signed by one of the manifest's operator keys",
    );
    fleet.run("prices import prices.csv");
    fleet.run(&format!(
        "prices set --throughput-price-per-kwh 0.05 --from {}",
        format_start(1)
    ));
    assert_contains(
        &fleet.run("prices show"),
        &[&format!("{},{},0.08,", format_start(2), first + 2)],
    );
    fs::write(
        fleet.get_path("old.csv"),
        "start_time,price_per_kwh\n2020-01-01T00:00Z,9\n",
    )
    .unwrap();
    wait_until("the last price has a header", || {
        client
            .fetch_headers(first + 2)
            .is_ok_and(|headers| !headers.is_empty())
    });
    fleet.assert_refused("prices import old.csv", "is in the past");
    let headers = client.fetch_headers(first - 1).unwrap();
    let prices = Vec::from_iter(headers.iter().map(|header| {
        (
            header.energy_price_micros_per_kwh,
            header.throughput_price_micros_per_kwh,
        )
    }));
    assert_eq!(
        prices[..4],
        [
            (100_000, 30_000),
            (-12_500, 30_000),
            (-12_500, 50_000),
            (80_000, 50_000)
        ]
    );
}

#[test]
fn simultaneous_retirements_of_two_gateways_keep_the_log() {
    let fleet = TestFleet::create(SITE_COUNT, "--settlement-interval 6 --period-intervals 1");
    fleet.run("fleet up");
    let mut history = Vec::new();
    (0..3).for_each(|index| extend_history(&fleet, index, &mut history));
    let processes = ["g0", "g1"].map(|name| {
        let mut command = fleet.build_command(&format!("fleet retire {name}"));
        command.spawn().unwrap()
    });
    for mut process in processes {
        assert!(process.wait().unwrap().success());
    }
    (0..2).for_each(|_| extend_history(&fleet, 2, &mut history));
}
