//! A fleet in a temporary working directory, on free loopback ports.

pub use crate::support::{send_signal, wait_until};
use nexbridge_api::Status;
use nexbridge_fleet::FleetDirectory;
use nexbridge_fleet::host::HostPlan;
use serde::de::DeserializeOwned;
use std::collections::BTreeMap;
use std::fs;
use std::net::{TcpListener, UdpSocket};
use std::path::PathBuf;
use std::process::{Command, Output};
use std::sync::atomic::{AtomicU32, Ordering};
use tempfile::TempDir;

pub const RATINGS: &str = "--capacity-kwh 2000 --max-charge-kw 1000 --max-discharge-kw 1000";
const PORT_COUNT: u16 = 32;

pub struct TestFleet {
    workspace: TempDir,
    /// UDP ports count up from this one. TCP ports: 3 gateways, then the battery simulator.
    pub first_port: u16,
    _port_reservation: UdpSocket,
}

/// `fleet init` needs consecutive ports, so this probes ranges below the ephemeral ports. Returns the
/// first port, and a socket on the last UDP port, which no node uses and which excludes other tests.
fn reserve_ports() -> (u16, UdpSocket) {
    static ATTEMPT_COUNT: AtomicU32 = AtomicU32::new(0);
    let is_free = |port| {
        UdpSocket::bind(("127.0.0.1", port)).is_ok()
            && TcpListener::bind(("127.0.0.1", port)).is_ok()
    };
    let reserve_range = |first_port: u16| {
        let last_port = first_port + PORT_COUNT - 1;
        let reservation = UdpSocket::bind(("127.0.0.1", last_port)).ok()?;
        let is_range_free = (first_port..last_port).all(is_free);
        is_range_free.then_some((first_port, reservation))
    };
    (0..300)
        .map(|_| (std::process::id() * 17 + ATTEMPT_COUNT.fetch_add(1, Ordering::Relaxed)) % 300)
        .find_map(|index| reserve_range(20_000 + index as u16 * PORT_COUNT))
        .expect("a range of ports is free")
}

#[track_caller]
pub fn assert_contains(text: &str, expected_parts: &[&str]) {
    for part in expected_parts {
        assert!(text.contains(part), "expected `{part}` in:\n{text}");
    }
}

impl TestFleet {
    pub fn create_empty() -> Self {
        let (first_port, port_reservation) = reserve_ports();
        Self {
            workspace: tempfile::tempdir().unwrap(),
            first_port,
            _port_reservation: port_reservation,
        }
    }

    /// Runs `fleet init` for sites of 1 MW each.
    pub fn create(site_count: u32, options: &str) -> Self {
        let fleet = Self::create_empty();
        fleet.write_sites("sites.csv", 0..site_count);
        let (port, battery_port) = (fleet.first_port, fleet.first_port + 3);
        fleet.run(&format!(
            "fleet init --sites sites.csv --mesh-port {port} --http-port {port} --battery-port {battery_port} {options}"
        ));
        fleet
    }

    pub fn write_sites(&self, name: &str, ids: std::ops::Range<u32>) {
        let header = "site_id,capacity_kwh,max_charge_kw,max_discharge_kw,initial_soc_percent,round_trip_efficiency_percent\n";
        let rows: String = ids
            .map(|id| format!("{id},2000,1000,1000,50,90\n"))
            .collect();
        fs::write(self.get_path(name), header.to_owned() + &rows).unwrap();
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.workspace.path().join(name)
    }

    pub fn get_directory(&self) -> FleetDirectory {
        FleetDirectory::new(self.get_path("fleet"))
    }

    pub fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_nexbridge"));
        command
            .args(arguments.split_whitespace())
            .current_dir(&self.workspace)
            .env_clear();
        command
    }

    /// Returns standard output and standard error.
    #[track_caller]
    pub fn run_expecting(&self, arguments: &str, expected_code: i32) -> String {
        let Output {
            status,
            stdout,
            stderr,
        } = self.build_command(arguments).output().unwrap();
        let text = String::from_utf8([stdout, stderr].concat()).unwrap();
        assert_eq!(
            status.code(),
            Some(expected_code),
            "nexbridge {arguments}\n{text}"
        );
        text
    }

    #[track_caller]
    pub fn run(&self, arguments: &str) -> String {
        self.run_expecting(arguments, 0)
    }

    #[track_caller]
    pub fn assert_refused(&self, arguments: &str, expected_message: &str) {
        let text = self.run_expecting(arguments, 2);
        assert!(
            text.contains(expected_message),
            "nexbridge {arguments}\n{text}"
        );
    }

    /// Returns the command's standard output if it is valid JSON, whatever the exit code.
    pub fn fetch_json<T: DeserializeOwned>(&self, arguments: &str) -> Option<T> {
        serde_json::from_slice(&self.build_command(arguments).output().unwrap().stdout).ok()
    }

    #[track_caller]
    pub fn wait_for_status(
        &self,
        description: &str,
        condition: impl Fn(&Status) -> bool,
    ) -> Status {
        let mut status: Option<Status> = None;
        wait_until(description, || {
            status = self.fetch_json("status --json");
            status
                .as_ref()
                .is_some_and(|status| status.holds_command && condition(status))
        });
        status.unwrap()
    }

    #[track_caller]
    pub fn wait_for_power(&self, expected_w: i64) -> Status {
        self.wait_for_status(&format!("the fleet delivers {expected_w} W"), |status| {
            status
                .delivered_w
                .is_some_and(|delivered_w| delivered_w.abs_diff(expected_w) < 50_000)
        })
    }

    /// Waits until the fleet delivers `expected_w`, and a renewal has then postponed the end of that setpoint.
    pub fn wait_for_renewal(&self, expected_w: i64) {
        let get_end_ms = |status: &Status| {
            let setpoint = status.setpoint.as_ref()?;
            Some(status.ticket?.mesh_time_ms + setpoint.expires_in_ms)
        };
        let end_ms = get_end_ms(&self.wait_for_power(expected_w)).expect("a setpoint is in force");
        self.wait_for_status("the client renews the setpoint", |status| {
            status.commanded_w == expected_w && get_end_ms(status) > Some(end_ms + 1_000)
        });
    }

    /// Removes a process from the supervisor's plan, and waits until it has exited.
    pub fn stop_process(&self, name: &str) {
        let mut plan = HostPlan::load(&self.get_directory()).unwrap();
        plan.processes.remove(name).unwrap();
        plan.save(&self.get_directory()).unwrap();
        wait_until(&format!("{name} has stopped"), || {
            !self.read_process_ids().contains_key(name)
        });
    }

    #[track_caller]
    pub fn wait_for_sites(&self, site_count: u32) {
        self.wait_for_status(
            &format!("exactly {site_count} sites are members and reachable"),
            |status| {
                status.site_count == site_count && status.reachable_site_count == Some(site_count)
            },
        );
    }

    pub fn send_signal(&self, name: &str, signal: &str) {
        send_signal(signal, self.read_process_ids()[name]);
    }

    pub fn read_process_ids(&self) -> BTreeMap<String, u32> {
        serde_json::from_slice(&fs::read(self.get_directory().get_process_table_path()).unwrap())
            .unwrap()
    }

    /// Counts the processes whose command line names the fleet directory.
    pub fn count_processes(&self) -> usize {
        let root = self.get_directory().root.canonicalize().unwrap();
        (fs::read_dir("/proc").unwrap())
            .filter_map(|entry| fs::read_to_string(entry.ok()?.path().join("cmdline")).ok())
            .filter(|command_line| command_line.contains(root.to_str().unwrap()))
            .count()
    }
}

impl Drop for TestFleet {
    fn drop(&mut self) {
        let _ = self.build_command("fleet down").output();
        if std::thread::panicking() {
            for entry in fs::read_dir(self.get_path("fleet/logs"))
                .into_iter()
                .flatten()
                .flatten()
            {
                eprintln!(
                    "{:?}:\n{}",
                    entry.file_name(),
                    fs::read_to_string(entry.path()).unwrap_or_default()
                );
            }
        }
    }
}
