//! A small fleet whose processes the test starts itself, each site with a capture file.

use crate::harness::{TestFleet, wait_until};
use nexbridge_fleet::ProcessSet;
use nexbridge_fleet::host::{HostPlan, Program};
use serde_json::Value;
use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::Path;

pub const SITE_COUNT: u32 = 4;
/// Above 60, so that no time of day resembles it.
pub const CHARGE_PERCENT: f64 = 73.37;
pub const CAPACITY_WH: f64 = 2_000_000.0;

pub struct CapturedFleet {
    pub processes: ProcessSet<String>,
    plan: HostPlan,
    pub fleet: TestFleet,
    start_count: u32,
}

impl CapturedFleet {
    /// Starts every process but site 0.
    pub fn start_others() -> Self {
        let fleet = TestFleet::create(SITE_COUNT, "--gateways 1 --settlement-interval 5");
        let directory = fleet.get_directory();
        let sites = fs::read_to_string(directory.get_sites_path()).unwrap();
        assert!(sites.contains(",50,"), "{sites}");
        let sites = sites.replace(",50,", &format!(",{CHARGE_PERCENT},"));
        fs::write(directory.get_sites_path(), sites).unwrap();
        fs::create_dir_all(fleet.get_path("fleet/logs")).unwrap();
        let mut captured = Self {
            processes: ProcessSet::new().unwrap(),
            plan: HostPlan::load(&directory).unwrap(),
            fleet,
            start_count: 0,
        };
        let names: Vec<_> = captured.plan.processes.keys().cloned().collect();
        for name in names.iter().filter(|name| *name != "0") {
            captured.start_process(name);
        }
        captured
    }

    /// Returns the name of the process's capture file, which only a site writes.
    pub fn start_process(&mut self, name: &str) -> String {
        self.start_count += 1;
        let stem = format!("{name}-{}", self.start_count);
        let program = Path::new(env!("CARGO_BIN_EXE_nexbridge"));
        let entry = &self.plan.processes[name];
        let mut command =
            (entry.build_command(program, &self.fleet.get_directory(), name)).unwrap();
        let capture_name = format!("{stem}.capture");
        if name.parse::<u32>().is_ok() {
            command
                .arg("--capture")
                .arg(self.fleet.get_path(&capture_name));
        }
        let log = File::create(self.fleet.get_path(&format!("fleet/logs/{stem}.log"))).unwrap();
        command.env("NEXBRIDGE_LOG", "trace");
        command.stdout(log.try_clone().unwrap()).stderr(log);
        self.processes.spawn(name.to_owned(), command).unwrap();
        capture_name
    }

    pub fn get_listen_address(&self, name: &str) -> SocketAddr {
        match self.plan.processes[name].program {
            Program::Node(launch) => launch.listen,
            Program::BatterySimulator { listen } => listen,
        }
    }

    pub fn get_http_address(&self) -> SocketAddr {
        let nodes = self.plan.list_nodes();
        nodes
            .iter()
            .find_map(|node| node.1.get_http_address())
            .unwrap()
    }

    /// The frames of `frame_type` that the site has sent so far, according to `privacy decode`.
    pub fn list_sent_frames(&self, capture_name: &str, frame_type: &str) -> Vec<Value> {
        // The last line of a growing file may be incomplete, which only changes the exit code.
        let mut command = self
            .fleet
            .build_command(&format!("privacy decode {capture_name}"));
        let output = command.output().unwrap().stdout;
        (serde_json::Deserializer::from_slice(&output).into_iter::<Value>())
            .map(Result::unwrap)
            .filter(|datagram| datagram["direction"] == "sent")
            .flat_map(|datagram| datagram["frames"].as_array().unwrap().clone())
            .filter(|frame| frame["type"] == frame_type)
            .collect()
    }

    /// Waits until the site forwards a result that counts every site with its battery.
    pub fn wait_for_full_result(&self, capture_name: &str) {
        wait_until("a result counts every battery", || {
            let frames = self.list_sent_frames(capture_name, "epoch");
            frames
                .iter()
                .any(|frame| is_full_result(&frame["announcement"]["result"]))
        });
    }
}

pub fn is_full_result(result: &Value) -> bool {
    result["totals"][nexbridge_privacy::CAPACITY_LANE] == CAPACITY_WH as u32 * SITE_COUNT
}
