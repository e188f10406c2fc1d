//! The battery simulator as a child process, controlled through its standard input.

use crate::clock::RunClock;
use crate::directory::RunDirectory;
use crate::logs::open_log;
use crate::{RunOptions, UnexpectedExit};
use anyhow::{Context, Result, bail};
use nexbridge_battery_simulator::control::{Command, DeviceAddress, Event};
use nexbridge_fleet::Role;
use nexbridge_scenario::{Scenario, Settings, Site, write_inverters, write_sites};
use nexbridge_types::NodeId;
use std::io::{BufRead, BufReader, Write};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{self, Child, ChildStdout, ExitStatus, Stdio};

/// The process exits when its standard input closes, so it cannot outlive the runner.
pub struct BatteryProcess {
    child: Child,
    events: BufReader<ChildStdout>,
    log_path: PathBuf,
    /// Sorted by site id.
    devices: Vec<DeviceAddress>,
    /// `None` unless the scenario has one and this process has the batteries of the whole fleet.
    pub grid_meter: Option<std::net::SocketAddr>,
}

impl BatteryProcess {
    /// Returns once the batteries of `sites` accept connections. If `is_durable`, their charge and
    /// meters carry over to the next process in `directory`.
    pub fn start(
        options: &RunOptions,
        directory: &RunDirectory,
        scenario: &Scenario,
        sites: &[Site],
        trace_directory: &Path,
        is_durable: bool,
    ) -> Result<Self> {
        std::fs::create_dir_all(directory.get_fleet_path())?;
        let sites_path = directory.get_fleet_path().join("sites.csv");
        write_sites(&sites_path, sites)?;
        let inverters_path = directory.get_fleet_path().join("inverters.csv");
        let has_inverters = !scenario.inverters.is_empty();
        if has_inverters {
            write_inverters(&inverters_path, &scenario.sites, &scenario.inverters)?;
        }
        let inverter_arguments =
            has_inverters.then_some(["--inverters".as_ref(), inverters_path.as_path()]);
        let log_path = directory.get_log_path("battery");
        let state_path = directory.get_fleet_path().join("batteries.state");
        let state_arguments = is_durable.then_some(["--state".as_ref(), state_path.as_path()]);
        let mut child = process::Command::new(&options.program)
            .args(["battery", "--control", "--listen", "127.0.0.1:0"])
            .args(["--trace-interval", &options.trace_interval_s.to_string()])
            .arg(format!(
                "--grid-meter-offset={}",
                scenario.settings.grid_meter_offset_mw
            ))
            .args(["--sites".as_ref(), sites_path.as_path()])
            .args(["--output".as_ref(), trace_directory])
            .args(inverter_arguments.into_iter().flatten())
            .args(state_arguments.into_iter().flatten())
            .process_group(0)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(open_log(&log_path)?)
            .spawn()
            .with_context(|| format!("cannot start {}", options.program.display()))?;
        let mut process = Self {
            events: BufReader::new(child.stdout.take().expect("stdout is piped")),
            child,
            log_path,
            devices: Vec::new(),
            grid_meter: None,
        };
        let Event::Ready {
            devices,
            grid_meter,
        } = process.read_event()?
        else {
            bail!("the battery simulator finished before it was ready");
        };
        process.devices = devices;
        process.grid_meter = (scenario.settings.has_grid_meter
            && sites.len() == scenario.sites.len())
        .then_some(grid_meter);
        process.devices.sort_by_key(|device| device.site_id);
        Ok(process)
    }

    /// Returns `None` if this process does not serve the battery of `site_id`.
    pub fn find_site_role(&self, site_id: NodeId) -> Option<Role> {
        let index = (self.devices).binary_search_by_key(&site_id, |device| device.site_id);
        let device = &self.devices[index.ok()?];
        Some(Role::Site {
            battery: device.address,
            battery_unit: device.unit_id,
        })
    }

    pub fn start_traces(&mut self, clock: &RunClock, settings: &Settings) -> Result<()> {
        self.send_command(&Command::Start {
            origin_unix_us: (clock.get_unix_origin_s() * 1e6) as u64,
            duration_s: Some(settings.duration_s),
            settlement_interval_s: Some(settings.settlement_interval_s.into()),
        })
    }

    pub fn send_command(&mut self, command: &Command) -> Result<()> {
        let line = serde_json::to_string(command)? + "\n";
        let stdin = self.child.stdin.as_mut().expect("stdin is piped");
        match stdin.write_all(line.as_bytes()) {
            Ok(()) => Ok(()),
            Err(_) => Err(self.wait_for_exit_error()),
        }
    }

    pub fn check_running(&mut self) -> Result<()> {
        match self.child.try_wait()? {
            Some(status) => Err(self.build_exit_error(status)),
            None => Ok(()),
        }
    }

    /// Completes the traces, and returns the number of setpoints that were beyond a limit.
    pub fn finish(mut self) -> Result<u64> {
        self.send_command(&Command::Finish)?;
        let Event::Finished { violations } = self.read_event()? else {
            bail!("the battery simulator answered `Finish` with another event");
        };
        Ok(violations.power_count + violations.charge_count)
    }

    fn read_event(&mut self) -> Result<Event> {
        let mut line = String::new();
        if self.events.read_line(&mut line)? == 0 {
            return Err(self.wait_for_exit_error());
        }
        serde_json::from_str(&line).context("the battery simulator printed an invalid event")
    }

    fn wait_for_exit_error(&mut self) -> anyhow::Error {
        (self.child.wait()).map_or_else(Into::into, |status| self.build_exit_error(status))
    }

    fn build_exit_error(&self, status: ExitStatus) -> anyhow::Error {
        UnexpectedExit::new("the battery simulator", status, &self.log_path).into()
    }
}

impl Drop for BatteryProcess {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
