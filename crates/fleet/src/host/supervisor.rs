//! Keeps the running processes equal to `launch.json`, and restarts those that exit.

use super::plan::{BATTERY_PROCESS_NAME, HostPlan, Program};
use crate::files::replace_volatile_file;
use crate::{FleetDirectory, ProcessSet, Signal, raise_file_limit};
use anyhow::{Context, Result, bail, ensure};
use signal_hook::consts::{SIGCHLD, SIGHUP, SIGINT, SIGTERM};
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::net::{TcpListener, UdpSocket};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

/// What a detached supervisor writes to standard output after a successful start.
pub const READY_MESSAGE: &str = "ready";
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A process that exits this soon after the start fails the whole start.
const STARTUP_PERIOD: Duration = Duration::from_secs(1);
/// After SIGTERM, a site drains for up to 60 s.
pub(super) const DRAIN_TIMEOUT: Duration = Duration::from_secs(70);
/// After SIGINT, a node stops without draining.
pub(super) const INTERRUPT_TIMEOUT: Duration = Duration::from_secs(10);
/// After SIGINT, the battery simulator writes its traces and its state file.
const BATTERY_INTERRUPT_TIMEOUT: Duration = Duration::from_secs(5);
/// The restart delay doubles up to this, and resets once a process has run this long.
const MAX_RESTART_DELAY: Duration = Duration::from_secs(30);
const MIN_RESTART_DELAY: Duration = Duration::from_millis(100);
/// Bounds the log files that are open at once.
const SPAWN_BATCH_SIZE: usize = 256;

struct Schedule {
    /// The latest start, which is in the future while the process waits for a restart.
    start_at: Instant,
    next_delay: Duration,
}

struct Supervisor<'a> {
    program: &'a Path,
    directory: &'a FleetDirectory,
    plan: HostPlan,
    processes: ProcessSet<String>,
    schedules: BTreeMap<String, Schedule>,
    /// Processes that have been sent SIGTERM, and when each is killed.
    kill_deadlines: BTreeMap<String, Instant>,
}

/// Runs the directory's processes until SIGTERM, SIGINT or SIGHUP. None of them outlives the call.
///
/// `report_ready` is called once all processes have survived the startup period.
pub fn run_supervisor(
    program: &Path,
    directory: &FleetDirectory,
    report_ready: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let mut plan_version = get_file_version(&directory.get_plan_path());
    let plan = HostPlan::load(directory)?;
    let [is_stopping, has_child_event] = [(); 2].map(|()| Arc::new(AtomicBool::new(false)));
    for signal in [SIGTERM, SIGINT, SIGHUP] {
        signal_hook::flag::register(signal, is_stopping.clone())?;
    }
    signal_hook::flag::register(SIGCHLD, has_child_event.clone())?;
    directory.create_subdirectories(&["run", "logs"])?;
    let _lock = acquire_lock(directory)?;
    // The battery simulator holds one connection per site.
    raise_file_limit((plan.processes.len() + 2 * SPAWN_BATCH_SIZE + 64) as u64)?;
    check_ports(&plan)?;

    let processes = ProcessSet::new()?;
    let mut supervisor = Supervisor {
        program,
        directory,
        plan,
        processes,
        schedules: BTreeMap::new(),
        kill_deadlines: BTreeMap::new(),
    };
    supervisor.start_due_processes()?;
    std::thread::sleep(STARTUP_PERIOD);
    if let Some((name, status)) = supervisor.processes.reap_exited().first() {
        let log_path = directory.get_log_path(name);
        let log = fs::read_to_string(&log_path).unwrap_or_default();
        let message = (log.lines().rfind(|line| line.starts_with("error"))).or(log.lines().last());
        bail!(
            "process {name} ended with {status}; {}: {}",
            log_path.display(),
            message.unwrap_or_default()
        );
    }
    report_ready()?;

    while !is_stopping.load(Ordering::Relaxed) {
        if has_child_event.swap(false, Ordering::Relaxed) {
            supervisor.schedule_restarts();
        }
        let version = get_file_version(&directory.get_plan_path());
        if std::mem::replace(&mut plan_version, version) != version {
            match HostPlan::load(directory) {
                Ok(plan) => supervisor.replace_plan(plan),
                Err(error) => log::error!("{error:#}; keeping the previous settings"),
            }
        }
        supervisor.kill_overdue_processes();
        if let Err(error) = supervisor.start_due_processes() {
            log::error!("{error:#}");
            std::thread::sleep(Duration::from_secs(1));
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    // Sites stop first, so that they can still reach their batteries.
    let nodes: Vec<_> = supervisor
        .plan
        .list_nodes()
        .iter()
        .map(|node| node.0.to_string())
        .collect();
    supervisor.processes.terminate(&nodes, INTERRUPT_TIMEOUT);
    // After SIGKILL, the simulator's state file could be older than the sites' last readings.
    (supervisor.processes).terminate(&[BATTERY_PROCESS_NAME.into()], BATTERY_INTERRUPT_TIMEOUT);
    Ok(())
}

fn get_file_version(path: &Path) -> Option<(u64, i64, i64)> {
    let metadata = fs::metadata(path).ok()?;
    Some((metadata.ino(), metadata.mtime(), metadata.mtime_nsec()))
}

fn acquire_lock(directory: &FleetDirectory) -> Result<File> {
    let mut file = File::options()
        .append(true)
        .create(true)
        .open(directory.get_lock_path())?;
    ensure!(
        file.try_lock().is_ok(),
        "the fleet in {} is already up; stop it with `nexbridge fleet down`",
        directory.root.display()
    );
    file.set_len(0)?;
    file.write_all(std::process::id().to_string().as_bytes())?;
    Ok(file)
}

fn check_ports(plan: &HostPlan) -> Result<()> {
    for (name, entry) in &plan.processes {
        let tcp_address = match entry.program {
            Program::BatterySimulator { listen } => Some(listen),
            Program::Node(launch) => {
                UdpSocket::bind(launch.listen).with_context(|| {
                    format!("process {name} cannot use UDP address {}", launch.listen)
                })?;
                launch.get_http_address()
            }
        };
        if let Some(address) = tcp_address {
            TcpListener::bind(address)
                .with_context(|| format!("process {name} cannot use TCP address {address}"))?;
        }
    }
    Ok(())
}

impl Supervisor<'_> {
    fn start_due_processes(&mut self) -> Result<()> {
        if self.processes.list_keys().eq(self.plan.processes.keys()) {
            return Ok(());
        }
        let now = Instant::now();
        let mut due = Vec::new();
        for (name, entry) in self
            .plan
            .processes
            .iter()
            .filter(|(name, _)| !self.processes.contains(name))
        {
            let schedule = (self.schedules.entry(name.clone())).or_insert(Schedule {
                start_at: now,
                next_delay: MIN_RESTART_DELAY,
            });
            if schedule.start_at <= now {
                due.push((name, entry));
            }
        }
        if due.is_empty() {
            return Ok(());
        }
        due.sort_by_key(|(_, entry)| matches!(entry.program, Program::Node(_)));
        for batch in due.chunks(SPAWN_BATCH_SIZE) {
            let commands = batch.iter().map(|&(name, entry)| {
                let path = self.directory.get_log_path(name);
                let log = (File::options().append(true).create(true).open(&path))
                    .with_context(|| format!("cannot open {}", path.display()))?;
                let mut command = entry.build_command(self.program, self.directory, name)?;
                command.stdout(log.try_clone()?).stderr(log);
                Ok((name.clone(), command))
            });
            self.processes.spawn_all(commands.collect::<Result<_>>()?)?;
        }
        self.save_process_table();
        Ok(())
    }

    fn schedule_restarts(&mut self) {
        let now = Instant::now();
        let exited = self.processes.reap_exited();
        for (name, status) in &exited {
            if self.kill_deadlines.remove(name).is_some() {
                continue;
            }
            let schedule = self
                .schedules
                .get_mut(name)
                .expect("every started process has a schedule");
            let has_been_stable = now - schedule.start_at >= MAX_RESTART_DELAY;
            let delay = if has_been_stable {
                MIN_RESTART_DELAY
            } else {
                schedule.next_delay
            };
            log::warn!("process {name} ended with {status}; restarting it in {delay:?}");
            *schedule = Schedule {
                start_at: now + delay,
                next_delay: MAX_RESTART_DELAY.min(2 * delay),
            };
        }
        if !exited.is_empty() {
            self.save_process_table();
        }
    }

    /// Stops the processes whose entries differ. They restart at once if `plan` still lists them.
    fn replace_plan(&mut self, plan: HostPlan) {
        for (name, entry) in &self.plan.processes {
            if plan.processes.get(name) == Some(entry) {
                continue;
            }
            self.schedules.remove(name);
            if !self.kill_deadlines.contains_key(name)
                && self.processes.send_signal(name, Signal::TERM)
            {
                log::info!("stopping process {name}, whose entry in launch.json changed");
                self.kill_deadlines
                    .insert(name.clone(), Instant::now() + DRAIN_TIMEOUT);
            }
        }
        self.plan = plan;
    }

    fn kill_overdue_processes(&self) {
        let now = Instant::now();
        for (name, _) in self.kill_deadlines.iter().filter(|entry| *entry.1 <= now) {
            self.processes.send_signal(name, Signal::KILL);
        }
    }

    /// Replaces the table without synchronizing it: a busy disk would delay the restarts, and no process id
    /// survives a power loss.
    fn save_process_table(&self) {
        let table: BTreeMap<_, _> = (self.processes.list_keys())
            .map(|name| (name, self.processes.get_process_id(name)))
            .collect();
        let content = serde_json::to_vec_pretty(&table).expect("the keys are strings");
        let path = self.directory.get_process_table_path();
        if let Err(error) = replace_volatile_file(&path, &content) {
            log::error!("{error:#}");
        }
    }
}

impl Drop for Supervisor<'_> {
    fn drop(&mut self) {
        let _ = fs::remove_file(self.directory.get_process_table_path());
    }
}
