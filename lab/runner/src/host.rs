//! The processes of one host, and the fault actions on them.

use crate::battery_process::BatteryProcess;
use crate::capacity::{RESERVED_FILE_COUNT, SPAWN_BATCH_SIZE, count_cores};
use crate::directory::{RunDirectory, copy_directory, remove_path};
use crate::logs::open_log;
use crate::resources::ResourceMeter;
use crate::scheduling::{disable_address_randomization, lower_site_priority};
use crate::{RunOptions, UnexpectedExit};
use anyhow::{Context, Result};
use nexbridge_battery::{ChargeOffset, TrueCharge};
use nexbridge_battery_simulator::commission_site;
use nexbridge_battery_simulator::{Misbehavior, control};
use nexbridge_fleet::files::replace_volatile_file;
use nexbridge_fleet::{
    FleetDirectory, NodeLaunch, ProcessSet, Role, Signal, build_node_command, raise_file_limit,
};
use nexbridge_scenario::traces::{OffsetRow, ResourceRow};
use nexbridge_scenario::{DiskState, Fault, FaultAction, FaultEvent, NodeChange, Scenario};
use nexbridge_site::profile::get_profile_path;
use nexbridge_types::NodeId;
use rayon::prelude::*;
use rustix::process::{Pid, WaitId, WaitIdOptions, waitid};
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::{Command, Stdio};

/// Above this density, sites run as `SCHED_IDLE`, so that a burst of runnable sites does not delay
/// the network emulator and the batteries. See journal/network-emulator.md.
const MAX_UNPRIORITIZED_SITES_PER_CORE: usize = 25;

pub fn raise_file_limit_for_sites(site_count: usize) -> Result<()> {
    raise_file_limit((site_count + RESERVED_FILE_COUNT) as u64)
        .with_context(|| format!("this machine cannot run {site_count} sites"))
}

/// No real process can be made to lie, the network emulator knows only the first links, and the operator gives no baseline.
pub fn reject_simulator_faults(scenario: &Scenario) -> Result<()> {
    anyhow::ensure!(
        scenario.relinks.is_empty(),
        "only `scenario simulate` supports relinks.csv"
    );
    anyhow::ensure!(
        !scenario.has_baseline(),
        "only `scenario simulate` supports schedule.csv and charge_target"
    );
    match scenario
        .faults
        .iter()
        .find(|fault| fault.action.is_lie() || fault.action == FaultAction::Adjust)
    {
        Some(lie) => anyhow::bail!(
            "faults.csv has `{}`, which only `scenario simulate` supports",
            lie.action
        ),
        None => Ok(()),
    }
}

/// # Panics
/// If `id` is a site whose battery `battery` does not serve.
pub fn build_launch(
    id: NodeId,
    listen: SocketAddr,
    battery: Option<&BatteryProcess>,
    get_http_address: impl FnOnce(u8) -> SocketAddr,
) -> NodeLaunch {
    let role = match id.get_gateway_index() {
        Some(gateway_index) => Role::Gateway {
            http: get_http_address(gateway_index),
        },
        None => (battery.and_then(|battery| battery.find_site_role(id)))
            .expect("a site is on the host of its battery"),
    };
    NodeLaunch { listen, role }
}

/// Every start of a host repeats this, so the file need not be durable.
fn store_commissioned_profile(
    fleet: &FleetDirectory,
    scenario: &Scenario,
    id: NodeId,
) -> Result<()> {
    let profile = (scenario.find_site_index(id)).and_then(|index| commission_site(scenario, index));
    if let Some(profile) = profile {
        std::fs::write(
            get_profile_path(&fleet.get_key_path(id)),
            serde_json::to_vec(&profile)?,
        )?;
    }
    Ok(())
}

/// Dropping it kills every process.
pub struct Host<'a> {
    processes: ProcessSet<NodeId>,
    /// `None` on a host without sites.
    pub battery: Option<BatteryProcess>,
    pub fleet: FleetDirectory,
    options: &'a RunOptions,
    directory: &'a RunDirectory,
    launches: BTreeMap<NodeId, NodeLaunch>,
    /// Added to each gateway's command line.
    gateway_arguments: Vec<OsString>,
    paused_ids: BTreeSet<NodeId>,
    /// The nodes of `clock_skew` faults. Only they spend CPU time on reading an offset file.
    skewed_ids: BTreeSet<NodeId>,
    /// The index of the rollback fault whose snapshot a dead node restarts with.
    rollback_indexes: BTreeMap<NodeId, usize>,
    meter: ResourceMeter,
}

impl<'a> Host<'a> {
    pub fn start(
        options: &'a RunOptions,
        directory: &'a RunDirectory,
        battery: Option<BatteryProcess>,
        launches: BTreeMap<NodeId, NodeLaunch>,
        gateway_arguments: Vec<OsString>,
        scenario: &Scenario,
    ) -> Result<Self> {
        // Gateways start first, so that the sites need not elect an initiator among themselves.
        let ids: Vec<_> = launches.keys().rev().copied().collect();
        let mut host = Self {
            processes: ProcessSet::new()?,
            battery,
            fleet: FleetDirectory::new(directory.get_fleet_path()),
            options,
            directory,
            launches,
            gateway_arguments,
            paused_ids: BTreeSet::new(),
            skewed_ids: (scenario.faults.iter())
                .filter(|fault| fault.action == FaultAction::ClockSkew)
                .flat_map(|fault| fault.nodes.iter().copied())
                .collect(),
            rollback_indexes: BTreeMap::new(),
            meter: ResourceMeter::default(),
        };
        ids.par_iter().try_for_each({
            let fleet = &host.fleet;
            |id| store_commissioned_profile(fleet, scenario, *id)
        })?;
        if host.is_dense() {
            disable_address_randomization();
        }
        host.spawn_nodes(&ids)?;
        Ok(host)
    }

    pub fn list_site_ids(&self) -> impl Iterator<Item = NodeId> {
        self.launches.keys().copied().filter(|id| !id.is_gateway())
    }

    /// Whether the node is on this host and neither dead nor paused.
    pub fn is_running(&self, id: NodeId) -> bool {
        self.processes.contains(&id) && !self.paused_ids.contains(&id)
    }

    /// Fails after a signal to the runner, or if a process has exited by itself.
    pub fn check_health(&mut self) -> Result<()> {
        self.options.interrupt.check()?;
        if let Some(battery) = &mut self.battery {
            battery.check_running()?;
        }
        if let Some(&(id, status)) = self.processes.reap_exited().first() {
            let name = format!("{} {id}", if id.is_gateway() { "gateway" } else { "site" });
            let log_path = self.directory.get_log_path(id);
            return Err(UnexpectedExit::new(&name, status, &log_path).into());
        }
        Ok(())
    }

    /// Applies the changes of `event` to this host's nodes.
    pub fn apply_event(&mut self, event: &FaultEvent, fault: &Fault) -> Result<()> {
        let mut changes = event.changes.clone();
        changes.retain(|(id, _)| self.launches.contains_key(id));
        if event.is_start && fault.action == FaultAction::Rollback {
            for id in &fault.nodes {
                self.rollback_indexes
                    .entry(*id)
                    .or_insert(event.fault_index);
            }
        }
        let (mut killed_ids, mut restarted_ids) = (Vec::new(), Vec::new());
        for &(id, change) in &changes {
            match change {
                NodeChange::Kill => {
                    self.meter.end_period(id);
                    self.paused_ids.remove(&id);
                    self.processes.send_signal(&id, Signal::KILL);
                    killed_ids.push(id);
                }
                NodeChange::Restart(disk) => {
                    (self.prepare_data_directory(id, disk))
                        .with_context(|| format!("cannot replace the data directory of {id}"))?;
                    restarted_ids.push(id);
                }
                NodeChange::StartBatteryFault(action, value) => {
                    self.set_misbehavior(id, action, value, true)?;
                }
                NodeChange::EndBatteryFault(action) => {
                    self.set_misbehavior(id, action, fault.value, false)?;
                }
                _ => {}
            }
        }
        // This waits for the exits, which a pending disk write can delay. The batteries' faults must not wait for that.
        self.processes.kill(&killed_ids);
        self.spawn_nodes(&restarted_ids)?;
        for (id, change) in changes {
            match change {
                NodeChange::Kill
                | NodeChange::StartBatteryFault(..)
                | NodeChange::EndBatteryFault(_) => {}
                NodeChange::Restart(_) => self.start_metering(id),
                NodeChange::Pause => {
                    self.processes.send_signal(&id, Signal::STOP);
                    self.paused_ids.insert(id);
                    self.meter.end_period(id);
                }
                NodeChange::Resume => {
                    self.processes.send_signal(&id, Signal::CONT);
                    self.paused_ids.remove(&id);
                    self.start_metering(id);
                }
                NodeChange::SetLie(..) | NodeChange::RequestAdjustment(_) => {
                    unreachable!("a run refuses a scenario with lies or adjustments")
                }
                NodeChange::SetClockOffset(offset_s) => self.write_clock_offset(id, offset_s)?,
            }
        }
        Ok(())
    }

    /// Copies the data directories of the local nodes of a rollback fault. A running process is
    /// stopped during its copy, which therefore equals the state after a crash at that moment.
    pub fn take_snapshots(&mut self, fault_index: usize, fault: &Fault) -> Result<()> {
        for &id in (fault.nodes.iter()).filter(|id| self.launches.contains_key(id)) {
            let running_id = (self.processes.get_process_id(&id)).filter(|_| self.is_running(id));
            if let Some(process_id) = running_id {
                self.processes.send_signal(&id, Signal::STOP);
                let flags = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
                let process_id =
                    Pid::from_raw(process_id as i32).expect("a child's id is positive");
                waitid(WaitId::Pid(process_id), flags)?;
            }
            let snapshot_path = self.get_snapshot_path(fault_index, id);
            if !snapshot_path.exists() {
                // A node that has not started yet has no data directory.
                let data_path = self.fleet.get_data_path(id);
                (fs::create_dir_all(&data_path).map_err(Into::into))
                    .and_then(|()| copy_directory(&data_path, &snapshot_path))
                    .with_context(|| format!("cannot create {}", snapshot_path.display()))?;
            }
            if running_id.is_some() {
                self.processes.send_signal(&id, Signal::CONT);
            }
        }
        Ok(())
    }

    pub fn set_metering(&mut self, is_enabled: bool) {
        for id in self.list_site_ids().collect::<Vec<_>>() {
            match is_enabled {
                true => self.start_metering(id),
                false => self.meter.end_period(id),
            }
        }
    }

    pub fn measure_resources(
        &self,
        get_sent_bytes: impl Fn(NodeId) -> Option<u64>,
    ) -> Vec<ResourceRow> {
        (self.meter).build_rows(|id| self.processes.get_process_id(&id), get_sent_bytes)
    }

    /// Derives the charge offset of each of this host's sites from its key.
    pub fn read_offsets(&self) -> Result<Vec<OffsetRow>> {
        let site_ids = self.launches.keys().filter(|id| !id.is_gateway());
        let rows = site_ids.map(|&site_id| {
            let secret = nexbridge_fleet::read_secret_key(&self.fleet.get_key_path(site_id))?;
            let level = ChargeOffset::from_secret(&secret).apply(TrueCharge::from_percent(0.0));
            Ok(OffsetRow {
                site_id,
                offset_percent: level.get_percent(),
            })
        });
        rows.collect()
    }

    /// Kills every node at once, so that no ledger changes while the others are read.
    pub fn kill_nodes(&mut self) {
        let ids: Vec<_> = self.processes.list_keys().copied().collect();
        self.processes.kill(&ids);
    }

    fn start_metering(&mut self, id: NodeId) {
        if let Some(process_id) = self.processes.get_process_id(&id) {
            self.meter.start_period(id, process_id);
        }
    }

    fn is_dense(&self) -> bool {
        self.launches.len() > MAX_UNPRIORITIZED_SITES_PER_CORE * count_cores()
    }

    fn spawn_nodes(&mut self, ids: &[NodeId]) -> Result<()> {
        for batch in ids.chunks(SPAWN_BATCH_SIZE) {
            self.options.interrupt.check()?;
            let commands = batch.iter().map(|&id| Ok((id, self.build_command(id)?)));
            let commands = commands.collect::<Result<_>>()?;
            self.processes.spawn_all(commands)?;
            if self.is_dense() {
                let site_ids = batch.iter().filter(|id| !id.is_gateway());
                let process_ids = site_ids.filter_map(|id| self.processes.get_process_id(id));
                (Vec::from_iter(process_ids).into_par_iter())
                    .try_for_each(lower_site_priority)
                    .context("cannot lower the priority of a site")?;
            }
        }
        Ok(())
    }

    fn build_command(&self, id: NodeId) -> Result<Command> {
        let launch = &self.launches[&id];
        let mut command = build_node_command(&self.options.program, &self.fleet, id, launch);
        if self.skewed_ids.contains(&id) {
            (command.arg("--clock-offset-file")).arg(self.get_clock_offset_path(id));
        }
        if id.is_gateway() {
            command.args(&self.gateway_arguments);
        } else {
            (command.arg("--saved-trace-file")).arg(self.get_saved_trace_path(id));
        }
        let grid_meter = self.battery.as_ref().and_then(|battery| battery.grid_meter);
        if let Some(address) = grid_meter.filter(|_| id.is_gateway()) {
            command.args(["--grid-meter", &address.to_string()]);
        }
        command.stdout(Stdio::null());
        command.stderr(open_log(&self.directory.get_log_path(id))?);
        Ok(command)
    }

    fn prepare_data_directory(&mut self, id: NodeId, disk: DiskState) -> Result<()> {
        let rollback_index = self.rollback_indexes.remove(&id);
        if disk == DiskState::Intact {
            return Ok(());
        }
        let data_path = self.fleet.get_data_path(id);
        remove_path(&data_path)?;
        match rollback_index.filter(|_| disk == DiskState::RolledBack) {
            Some(index) => copy_directory(&self.get_snapshot_path(index, id), &data_path),
            None => Ok(fs::create_dir(data_path)?),
        }
    }

    fn write_clock_offset(&self, id: NodeId, offset_s: f64) -> Result<()> {
        replace_volatile_file(
            &self.get_clock_offset_path(id),
            offset_s.to_string().as_bytes(),
        )
    }

    fn set_misbehavior(
        &mut self,
        site_id: NodeId,
        action: FaultAction,
        value: Option<f64>,
        is_active: bool,
    ) -> Result<()> {
        let (Some(battery), Some(misbehavior), false) = (
            &mut self.battery,
            Misbehavior::from_fault(action, value),
            site_id.is_gateway(),
        ) else {
            anyhow::bail!("the action `{action}` does not apply to {site_id}");
        };
        battery.send_command(&control::Command::SetMisbehavior {
            site_id,
            misbehavior,
            is_active,
        })
    }

    /// It is outside the data directory, so it outlasts a wipe or rollback.
    pub fn get_saved_trace_path(&self, id: NodeId) -> PathBuf {
        self.fleet.root.join(format!("{id}.saved"))
    }

    fn get_clock_offset_path(&self, id: NodeId) -> PathBuf {
        self.fleet.root.join(format!("{id}.clock-offset"))
    }

    fn get_snapshot_path(&self, fault_index: usize, id: NodeId) -> PathBuf {
        (self.directory.get_snapshot_path(fault_index)).join(id.to_string())
    }
}
