//! `scenario run` and `demo` on small fleets of real processes.

mod support;

use nexbridge_scenario::traces::RecordState;
use nexbridge_scenario::{GeneratorOptions, Scenario, Traces, check_promises, generate_scenario};
use nexbridge_types::NodeId;
use std::ffi::OsStr;
use std::fs;
use std::io::{BufRead, BufReader};
use std::net::UdpSocket;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, SystemTime};
use support::{send_signal, wait_for_exits, wait_until};
use tempfile::TempDir;

const SITE_COUNT: usize = 12;

struct Fixture {
    directory: TempDir,
    scenario: Scenario,
}

impl Fixture {
    /// `fault_rows` are the lines of faults.csv after its header.
    fn new(duration_s: f64, settlement_interval_s: u32, fault_rows: &[&str]) -> Self {
        let mut options = GeneratorOptions {
            site_count: SITE_COUNT,
            ..GeneratorOptions::default()
        };
        options.settings.duration_s = duration_s;
        options.settings.settlement_interval_s = settlement_interval_s;
        let directory = TempDir::new().unwrap();
        let path = directory.path().join("scenario");
        generate_scenario(&options).unwrap().save(&path).unwrap();
        let faults = format!(
            "time_s,action,sites,duration_s,value\n{}",
            fault_rows.join("\n")
        );
        fs::write(path.join("faults.csv"), faults).unwrap();
        fs::write(path.join("setpoints.csv"), "time_s,power_mw\n0,1\n").unwrap();
        Self {
            scenario: Scenario::load(&path).unwrap(),
            directory,
        }
    }

    /// A restarted fleet's first balancing ramp is too steep for a busy host. See `balancing_ramp_on_real_processes.py`.
    fn with_equal_charge_levels(mut self) -> Self {
        (self.scenario.sites.iter_mut()).for_each(|site| site.initial_soc_percent = 50.0);
        self.scenario.save(&self.get_path("scenario")).unwrap();
        self
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_nexbridge"));
        command
            .args(arguments.split(' '))
            .current_dir(&self.directory);
        command.env("TMPDIR", self.directory.path());
        command.stdout(Stdio::piped()).stderr(Stdio::piped());
        command
    }

    fn run_command(&self, arguments: &str) -> Output {
        self.build_command(arguments).output().unwrap()
    }

    /// Returns once the runner has printed a line that contains `text`.
    fn start_command(&self, arguments: &str, text: &str) -> Child {
        let mut child = self.build_command(arguments).spawn().unwrap();
        let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
        let is_found = lines.any(|line| line.unwrap().contains(text));
        assert!(is_found, "{:?}", child.wait_with_output());
        child
    }

    /// Returns the ids of the processes that have an argument starting with the path of `name`.
    fn find_processes(&self, name: &str) -> Vec<u32> {
        let prefix = self.get_path(name);
        let entries = fs::read_dir("/proc").unwrap().flatten();
        let process_ids = entries.filter_map(|entry| {
            let command_line = fs::read_to_string(entry.path().join("cmdline")).ok()?;
            let mut paths = command_line.split('\0').map(Path::new);
            paths.find(|path| path.starts_with(&prefix))?;
            entry.file_name().to_str()?.parse().ok()
        });
        process_ids.collect()
    }

    fn load_traces(&self) -> Traces {
        Traces::load(&self.get_path("output"), &self.scenario).unwrap()
    }
}

/// Returns standard output followed by standard error.
#[track_caller]
fn expect_exit_code(output: Output, expected: i32) -> String {
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert_eq!(output.status.code(), Some(expected), "{text}");
    text
}

/// The rules on a fault's cost allow a setpoint 0.3 s, which a shared test machine cannot guarantee.
/// The simulator's tests judge them.
#[track_caller]
fn expect_deadlines_kept(fixture: &Fixture, output: Output) -> String {
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(fixture.get_path("output/report.json").exists(), "{text}");
    let report = check_promises(&fixture.scenario, &fixture.load_traces());
    assert!(!report.has_failure_besides_fault_cost(), "{report}\n{text}");
    assert_eq!(
        output.status.code(),
        Some(report.has_failure().into()),
        "{text}"
    );
    text
}

fn get_site_power_w(traces: &Traces, site_id: u32, time_s: f64) -> f64 {
    let mut rows = traces.batteries.iter();
    let row = rows.find(|row| row.site_id == NodeId(site_id) && row.time_s == time_s);
    row.unwrap().power_w
}

const RUN: &str = "scenario run scenario --output output";

#[test]
fn applies_every_fault_action_and_keeps_the_promises() {
    let fixture = Fixture::new(
        18.0,
        6,
        &[
            "1,kill,0 g0,6,",
            "1,pause,1,6,",
            "1,partition,2,6,",
            "1,loss,3,6,100",
            "1,battery_trip,4,6,",
            "1,clock_skew,5 g1,,120",
            "9,wipe,6,1,",
            "9,rollback,7,1,",
            "9,pause,g2,1,",
        ],
    );
    // The second setpoint exceeds the fleet's rating, so every site that has recovered discharges.
    let setpoints = "time_s,power_mw\n0,1\n15,50\n";
    fs::write(fixture.get_path("scenario/setpoints.csv"), setpoints).unwrap();
    let runner = fixture
        .build_command(&format!("{RUN} --capture g0-g1"))
        .spawn()
        .unwrap();
    let data_path = fixture.get_path("output/fleet/data");
    let status_path = fixture.get_path("output/status.jsonl");
    let count_status_rows =
        || fs::read_to_string(&status_path).map_or(0, |text| text.lines().count());
    for (row_count, marker) in [(1, "before"), (7, "after")] {
        wait_until("status rows", || count_status_rows() >= row_count);
        for site in ["0", "6", "7"] {
            fs::write(data_path.join(site).join(marker), "").unwrap();
        }
    }
    let text = expect_deadlines_kept(&fixture, runner.wait_with_output().unwrap());
    assert!(
        text.lines()
            .last()
            .unwrap()
            .starts_with("p99 response time"),
        "{text}"
    );
    assert_eq!(fixture.find_processes(""), [0; 0]);

    let list_markers =
        |site| ["before", "after"].map(|name| data_path.join(site).join(name).exists());
    let expected = [[true, true], [false, false], [true, false]];
    assert_eq!(["0", "6", "7"].map(list_markers), expected);
    let traces = fixture.load_traces();
    for site_id in 0..5 {
        assert!(
            get_site_power_w(&traces, site_id, 7.0).abs() < 1.0,
            "site {site_id}"
        );
        assert!(
            get_site_power_w(&traces, site_id, 18.0) > 1e3,
            "site {site_id}"
        );
    }
    let mut statuses = traces.status.iter();
    assert!(statuses.any(|row| row.unreachable_site_count == Some(4)));
    let offset_path = fixture.get_path("output/fleet/g1.clock-offset");
    assert_eq!(fs::read_to_string(offset_path).unwrap(), "120");
    assert_eq!(traces.faults.len(), fixture.scenario.faults.len());
    assert_eq!(traces.power.len(), 1801);
    assert_eq!(traces.setpoints.len(), 3);
    assert_eq!(traces.resources.len(), SITE_COUNT);
    let mut records = traces.ledgers.records.iter();
    assert!(records.any(|row| row.interval == 2 && row.state == RecordState::Saved));
    assert!(
        fs::metadata(fixture.get_path("output/capture.pcap"))
            .unwrap()
            .len()
            > 1000
    );
}

#[test]
fn battery_stops_with_its_controller_and_link_faults_reach_the_relay() {
    let faults = [
        "2.8,kill_with_battery,0,3,",
        "2,link_loss_one_way,0-11 g0,6,",
    ];
    let fixture = Fixture::new(18.0, 300, &faults);
    expect_deadlines_kept(&fixture, fixture.run_command(RUN));
    let traces = fixture.load_traces();
    let is_delivering = [2.0, 3.0, 18.0].map(|time_s| get_site_power_w(&traces, 0, time_s) != 0.0);
    assert_eq!(is_delivering, [true, false, true]);
    // Every site is an entry site, so only the four of g0 have no working link.
    let mut statuses = traces.status.iter();
    assert!(statuses.any(|row| row.unreachable_site_count >= Some(4)));
}

#[test]
fn saved_records_survive_the_wipe_of_a_third_that_is_cut_off_during_a_clearing() {
    let faults = ["18.9,partition,0-3,6,", "20,wipe,0-3,2,"];
    let fixture = Fixture::new(40.0, 8, &faults);
    let prices = "time_s,price_per_mwh\n0,120\n16,-35\n";
    fs::write(fixture.get_path("scenario/prices.csv"), prices).unwrap();
    expect_deadlines_kept(&fixture, fixture.run_command(RUN));
    let ledgers = fixture.load_traces().ledgers;
    let early_saves: Vec<_> = (ledgers.saves.iter())
        .filter(|save| save.record.holder.0 < 4 && save.time_s.is_some_and(|time_s| time_s < 20.0))
        .collect();
    assert!(early_saves.len() > 4, "{early_saves:?}");
    for save in early_saves {
        assert!(ledgers.records.contains(&save.record), "{save:?}");
    }
    let prices = ledgers.headers.iter().map(|row| row.price_per_mwh.to_f64());
    assert_eq!(Vec::from_iter(prices.take(3)), [120.0, 120.0, -35.0]);
}

#[test]
fn resubmits_a_setpoint_that_was_lost_with_every_gateway() {
    // The gateways acknowledge the second setpoint while cut off, and die before it reaches a site.
    let faults = ["1,partition,g0 g1 g2,1.5,", "1.7,kill,g0 g1 g2,1,"];
    let fixture = Fixture::new(11.0, 300, &faults);
    let setpoints = "time_s,power_mw\n0,1\n1.2,-1\n";
    fs::write(fixture.get_path("scenario/setpoints.csv"), setpoints).unwrap();
    expect_deadlines_kept(&fixture, fixture.run_command(RUN));
    let final_power_w = fixture.load_traces().power.last().unwrap().total_power_w;
    assert!((final_power_w + 1e6).abs() < 1e4, "{final_power_w}");
}

#[test]
fn fleet_time_survives_a_restart_and_a_reboot_of_every_node_under_wrong_clocks() {
    let fixture = Fixture::new(
        24.0,
        6,
        &[
            "3,kill,0-11 g0 g1 g2,1,",
            "3.5,clock_skew,0-1 g0 g1 g2,,86400",
            "3.5,clock_skew,2-11,3,86400",
            "10,kill,0-11 g0 g1 g2,3,",
            "10.5,clock_skew,0-1 g0 g1 g2,,86400",
        ],
    )
    .with_equal_charge_levels();
    let runner = fixture.start_command(RUN, "the fleet is up");
    let sites = (0..SITE_COUNT).map(|id| id.to_string());
    let names: Vec<_> = sites.chain(["g0", "g1", "g2"].map(String::from)).collect();
    let get_path = |name: &str| fixture.get_path(&format!("output/fleet/data/{name}/clock.json"));
    let read_clock = |name: &str| -> serde_json::Value {
        serde_json::from_slice(&fs::read(get_path(name)).unwrap()).unwrap()
    };
    // The second outage becomes a reboot when the saved boot ids no longer match the machine's.
    let offset_path = fixture.get_path("output/fleet/g0.clock-offset");
    wait_until("the second outage", || {
        fs::read_to_string(&offset_path).is_ok_and(|offset_s| offset_s == "172800")
    });
    for name in &names {
        let mut clock = read_clock(name);
        clock["reading"]["boot_id"] = 0.into();
        fs::write(get_path(name), clock.to_string()).unwrap();
    }
    expect_deadlines_kept(&fixture, runner.wait_with_output().unwrap());

    let end_unix_s = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
    let traces = fixture.load_traces();
    let records = traces.ledgers.records.iter();
    let saved_records = records.filter(|row| row.state == RecordState::Saved);
    let last_interval = saved_records.map(|row| row.interval).max().unwrap();
    // Interval 3 is saved at about 30 s, when interval 4 has just ended and can be saved with it.
    let ended_count = ((end_unix_s - traces.figures.origin_unix_s.unwrap()) / 6.0) as u32;
    assert!(
        (3..ended_count).contains(&last_interval),
        "interval {last_interval} is saved, and {ended_count} have ended"
    );
    for (name, expected_s) in [("0", 172_800.0), ("2", 0.0), ("g0", 172_800.0)] {
        let clock = read_clock(name);
        let [wall_ms, fleet_ms] =
            [&clock["reading"]["wall_time"], &clock["fleet_time"]].map(|ms| ms.as_f64().unwrap());
        let offset_s = (wall_ms - fleet_ms) / 1e3;
        assert!((offset_s - expected_s).abs() < 1.0, "{name}: {clock}");
        assert_ne!(clock["reading"]["boot_id"], 0, "{name}: {clock}");
    }
}

#[test]
fn records_a_stall_of_the_runner_for_all_sites() {
    let fixture = Fixture::new(4.0, 300, &[]);
    let runner = fixture.start_command(RUN, "the fleet is up");
    let status_path = fixture.get_path("output/status.jsonl");
    wait_until("a status row", || {
        fs::metadata(&status_path).is_ok_and(|file| file.len() > 0)
    });
    send_signal("STOP", runner.id());
    std::thread::sleep(Duration::from_millis(200));
    send_signal("CONT", runner.id());
    runner.wait_with_output().unwrap();
    let Traces {
        stalls,
        core_stalls,
        ..
    } = fixture.load_traces();
    let stall = stalls.iter().find(|stall| stall.duration_s >= Some(0.19));
    assert_eq!(
        stall.map(|stall| stall.nodes.len()),
        Some(SITE_COUNT),
        "{stalls:?}"
    );
    let core_stall_count = (core_stalls.iter())
        .filter(|stall| stall.duration_s >= Some(0.19))
        .count();
    let core_count = std::thread::available_parallelism().unwrap().get();
    assert!(core_stall_count >= core_count, "{core_stalls:?}");
}

#[test]
fn exits_with_1_for_a_broken_promise() {
    // With 99% loss, no round completes, although no link is down.
    let fixture = Fixture::new(11.0, 300, &["0,loss,0-11,,99"]);
    let text = expect_exit_code(fixture.run_command(RUN), 1);
    assert!(text.contains("power_tolerance"), "{text}");
}

#[test]
fn shows_the_log_of_a_process_that_exits_unexpectedly() {
    let fixture = Fixture::new(60.0, 300, &[]);
    let runner = fixture.start_command(RUN, "the fleet is up");
    let text = expect_exit_code(fixture.run_command(RUN), 2);
    assert!(text.contains("another run is using output"), "{text}");

    send_signal(
        "KILL",
        fixture.find_processes("output/fleet/keys/g1.key")[0],
    );
    let text = expect_exit_code(runner.wait_with_output().unwrap(), 1);
    assert!(text.contains("gateway g1 exited unexpectedly"), "{text}");
    assert!(text.contains("gateway g1 serves"), "{text}");
    assert_eq!(fixture.find_processes(""), [0; 0]);
}

#[test]
fn leaves_no_process_after_a_signal() {
    for (arguments, signal, expected_code) in [
        (RUN, "TERM", Some(2)),
        (RUN, "KILL", None),
        ("demo --sites 12", "INT", Some(0)),
    ] {
        let fixture = Fixture::new(60.0, 300, &[]);
        let mut runner = fixture.build_command(arguments).spawn().unwrap();
        wait_until("all processes", || {
            fixture.find_processes("").len() == SITE_COUNT + 4
        });
        let node_id = *fixture.find_processes("").last().unwrap();
        send_signal("STOP", node_id);
        send_signal(signal, runner.id());
        assert_eq!(runner.wait().unwrap().code(), expected_code);
        wait_until("no process", || fixture.find_processes("").is_empty());
        let entries = fs::read_dir(&fixture.directory).unwrap().flatten();
        let mut names = entries.map(|entry| entry.file_name());
        assert!(names.all(|name| ["scenario", "output"].map(OsStr::new).contains(&&*name)));
    }
}

#[test]
fn starts_nothing_for_bad_input() {
    let fixture = Fixture::new(5.0, 300, &[]);
    let expect_refusal = |arguments: &str, expected: &str| {
        let text = expect_exit_code(fixture.run_command(arguments), 2);
        assert!(text.contains(expected), "{text}");
        assert!(!fixture.get_path("output").exists());
    };
    expect_refusal(&format!("{RUN} --capture 0-99"), "no such link");
    expect_refusal(
        "scenario run scenario --output scenario",
        "holds a scenario",
    );
    fs::create_dir(fixture.get_path("fleet")).unwrap();
    expect_refusal("scenario run scenario --output .", "which no run created");
    let host_arguments = format!("{RUN} --hosts hosts --host-index 2 --start-at 0");
    for (hosts, expected) in [
        ("127.0.0.1\n127.0.0.2:x", "line 2"),
        ("127.0.0.1\n127.0.0.1:10002", "overlap"),
        ("127.0.0.1\n127.0.0.2", "lists 2 hosts"),
        ("127.0.0.1\n127.0.0.2 g0", "at least one without gateways"),
        ("127.0.0.1 g7\n127.0.0.2", "no gateway g7"),
        ("127.0.0.1 g0\n127.0.0.2 g0\n127.0.0.3", "named twice"),
        ("127.0.0.1\n127.0.0.2 10", "found `10`"),
    ] {
        fs::write(fixture.get_path("hosts"), hosts).unwrap();
        expect_refusal(&host_arguments, expected);
    }
    let script = format!("ulimit -n 100; exec \"$0\" {RUN}");
    let mut shell = Command::new("sh");
    shell.args(["-c", &script, env!("CARGO_BIN_EXE_nexbridge")]);
    let text = expect_exit_code(shell.current_dir(&fixture.directory).output().unwrap(), 2);
    assert!(text.contains("cannot run 12 sites"), "{text}");
    fs::write(
        fixture.get_path("scenario/links.csv"),
        "site_a,site_b\n0,77\n",
    )
    .unwrap();
    expect_refusal(RUN, "77");
}

#[test]
fn merges_the_parts_of_several_hosts_after_one_restarts() {
    let fixture = Fixture::new(10.0, 300, &[]);
    // Ports below the ephemeral range, on addresses that belong to this test.
    let reservation = UdpSocket::bind("127.0.0.1:0").unwrap();
    let [high, low] = reservation.local_addr().unwrap().port().to_be_bytes();
    let hosts: String = ((1..).zip(["", "", "", "", "g1"]))
        .map(|(host, gateways)| format!("127.{high}.{low}.{host} {gateways}\n"))
        .collect();
    fs::write(fixture.get_path("hosts"), hosts).unwrap();
    let start_unix_s = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 7;
    let start_host = |index: usize| {
        let arguments = format!(
            "scenario run scenario --output parts/{index} --work-directory work/{index} \
             --hosts hosts --host-index {index} --start-at {start_unix_s}"
        );
        fixture.build_command(&arguments).spawn().unwrap()
    };
    let mut runners = [0, 1, 2, 3, 4].map(start_host);
    let read_unix_time_s = || SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
    wait_until("time 3 s", || read_unix_time_s() >= start_unix_s + 3);
    let process_ids = fixture.find_processes("work/3");
    runners[3].kill().unwrap();
    runners[3].wait().unwrap();
    wait_for_exits(&process_ids);
    runners[3] = start_host(3);
    for runner in runners {
        expect_exit_code(runner.wait_with_output().unwrap(), 0);
    }

    let check = "scenario check scenario --output output --merge";
    let text = expect_exit_code(fixture.run_command(&format!("{check} parts/0 parts/2")), 2);
    assert!(text.contains("[1, 3, 4] are missing"), "{text}");
    expect_deadlines_kept(&fixture, fixture.run_command(&format!("{check} parts")));
    let traces = fixture.load_traces();
    assert_eq!(traces.batteries.len(), 11 * SITE_COUNT);
    let phases = fs::read_to_string(fixture.get_path("output/phases.md")).unwrap();
    assert!(phases.contains("all of the 3 hosts"), "{phases}");
    assert!(fixture.get_path("work/4/fleet/data/g1").exists());
    assert!(!fixture.get_path("work/0/fleet/data/g1").exists());
    let final_power_w = traces.power.last().unwrap().total_power_w;
    assert!((final_power_w - 1e6).abs() < 1e4, "{final_power_w}");
    let [outage] = &traces.faults[..] else {
        panic!("expected one outage, found {:?}", traces.faults);
    };
    assert_eq!(outage.nodes.len(), SITE_COUNT / 3);
    assert!(
        outage.time_s <= 3.5 && outage.get_end_s() >= 3.0,
        "{outage:?}"
    );
}

#[test]
fn cap_on_circulating_power_holds_through_a_crash_and_a_partition() {
    let mut fixture = Fixture::new(45.0, 300, &["21,kill,0-1,4,", "27,partition,2-5 g2,,"]);
    for site in &mut fixture.scenario.sites {
        site.initial_soc_percent = if site.id.0 % 2 == 0 { 30.0 } else { 70.0 };
    }
    let path = fixture.get_path("scenario");
    fixture.scenario.save(&path).unwrap();
    fs::write(
        path.join("limits.csv"),
        "time_s,circulating_mw\n0,1\n28,0.3\n",
    )
    .unwrap();
    fixture.scenario = Scenario::load(&path).unwrap();
    fixture.run_command(RUN);
    let traces = fixture.load_traces();
    let report = check_promises(&fixture.scenario, &traces);
    let rule = report.find_rule("circulation_cap").unwrap();
    assert_eq!(rule.verdict, nexbridge_scenario::Verdict::Pass, "{report}");
    let peak_percent = report.figures.other["Peak circulating power, % of the cap"];
    assert!(peak_percent > 50.0, "{report}");
}
