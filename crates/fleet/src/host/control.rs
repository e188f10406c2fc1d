//! Starts, stops and directs a detached supervisor.

use super::plan::HostPlan;
use super::supervisor::{DRAIN_TIMEOUT, INTERRUPT_TIMEOUT, READY_MESSAGE};
use crate::update::HANDOVER_TIMEOUT;
use crate::{FleetDirectory, Signal};
use anyhow::{Context, Result, bail, ensure};
use nexbridge_types::{Manifest, NodeId};
use rustix::process::{Pid, kill_process};
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, ErrorKind};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

/// Returns the process id of the directory's supervisor. The lock proves that the id is not stale.
pub fn find_supervisor(directory: &FleetDirectory) -> Result<Option<u32>> {
    let path = directory.get_lock_path();
    let file = match File::open(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        result => result.with_context(|| format!("cannot open {}", path.display()))?,
    };
    if file.try_lock_shared().is_ok() {
        return Ok(None);
    }
    let process_id = fs::read_to_string(&path)?.parse();
    Ok(Some(
        process_id.context("the supervisor is just starting; try again")?,
    ))
}

/// Runs `command`, which calls `run_supervisor` and prints one line: `READY_MESSAGE` or the error.
/// Returns the supervisor's process id. After an error, no process is left.
pub fn start_supervisor(directory: &FleetDirectory, mut command: Command) -> Result<u32> {
    directory.create_subdirectories(&["logs"])?;
    let log_path = directory.get_log_path("supervisor");
    let log = File::options().append(true).create(true).open(&log_path)?;
    let mut child = command
        .stdin(Stdio::null())
        .stdout(Stdio::piped())
        .stderr(log)
        .spawn()?;
    let output = BufReader::new(child.stdout.take().expect("standard output is piped"));
    let line = output.lines().next().transpose()?;
    if line.as_deref() == Some(READY_MESSAGE) {
        return Ok(child.id());
    }
    let status = child.wait()?;
    bail!(line.unwrap_or_else(|| format!(
        "the supervisor ended with {status}; see {}",
        log_path.display()
    )))
}

/// Returns once all processes have ended. Returns false if no supervisor was running.
pub fn stop_supervisor(directory: &FleetDirectory) -> Result<bool> {
    let Some(process_id) = find_supervisor(directory)? else {
        return Ok(false);
    };
    let pid = Pid::from_raw(process_id.try_into()?).context("the supervisor's process id is 0")?;
    for signal in [Signal::TERM, Signal::KILL] {
        kill_process(pid, signal)
            .with_context(|| format!("cannot signal the supervisor, process {process_id}"))?;
        if wait_until(2 * INTERRUPT_TIMEOUT, || {
            Ok(find_supervisor(directory)?.is_none())
        })? {
            return Ok(true);
        }
    }
    bail!("the supervisor, process {process_id}, did not end after SIGKILL")
}

/// Restarts `ids` together, and fails unless each new process then stays up for `observation_time`.
/// Skips a node that a retirement has removed from the plan, or removes meanwhile.
pub fn restart_processes(
    directory: &FleetDirectory,
    ids: &[NodeId],
    observation_time: Duration,
) -> Result<()> {
    let read_process_ids = || -> Result<BTreeMap<NodeId, Option<u32>>> {
        ensure!(
            find_supervisor(directory)?.is_some(),
            "the fleet in {} is not up",
            directory.root.display()
        );
        let table: BTreeMap<String, u32> =
            serde_json::from_slice(&fs::read(directory.get_process_table_path())?)?;
        let plan = HostPlan::load(directory)?;
        Ok(ids
            .iter()
            .filter(|id| plan.processes.contains_key(&id.to_string()))
            .map(|id| (*id, table.get(&id.to_string()).copied()))
            .collect())
    };
    let old = read_process_ids()?;
    let mut plan = HostPlan::load(directory)?;
    for id in ids {
        if let Some(entry) = plan.processes.get_mut(&id.to_string()) {
            entry.generation += 1;
        }
    }
    plan.save(directory)?;
    let mut new = BTreeMap::new();
    let have_started = wait_until(DRAIN_TIMEOUT + INTERRUPT_TIMEOUT, || {
        new = read_process_ids()?;
        Ok((new.iter())
            .all(|(id, process_id)| process_id.is_some() && old.get(id) != Some(process_id)))
    })?;
    std::thread::sleep(observation_time);
    ensure!(
        have_started
            && (read_process_ids()?.iter()).all(|(id, process_id)| new.get(id) == Some(process_id)),
        "not all of the nodes {ids:?} stayed up after their restart; see {}",
        directory.get_log_path("supervisor").display()
    );
    Ok(())
}

/// Polls `condition` until it holds. Returns false after `timeout`.
pub fn wait_until(timeout: Duration, mut condition: impl FnMut() -> Result<bool>) -> Result<bool> {
    let deadline = Instant::now() + timeout;
    while !condition()? {
        if Instant::now() >= deadline {
            return Ok(false);
        }
        std::thread::sleep(Duration::from_millis(20));
    }
    Ok(true)
}

/// Moves the calling process into a session of its own, so that closing the terminal does not end it.
pub fn detach_from_terminal() -> Result<()> {
    rustix::process::setsid()
        .map(drop)
        .context("cannot create a session")
}

/// Removes the nodes that `manifest` lists as retired from the directory's plan, if it has one, which
/// makes the supervisor stop them. Returns their ids.
pub fn remove_retired_nodes(
    directory: &FleetDirectory,
    manifest: &Manifest,
) -> Result<Vec<NodeId>> {
    if !directory.get_plan_path().exists() {
        return Ok(Vec::new());
    }
    let ids = HostPlan::load(directory)?
        .list_nodes()
        .into_iter()
        .map(|node| node.0);
    let retired_ids: Vec<_> = ids
        .filter(|id| manifest.find_member(*id).is_none())
        .filter(|id| manifest.list_signing_keys(*id).next().is_some())
        .collect();
    if !retired_ids.is_empty() {
        if find_supervisor(directory)?.is_some() {
            // A retired node may still be forwarding the update to its neighbors.
            std::thread::sleep(HANDOVER_TIMEOUT);
        }
        let mut plan = HostPlan::load(directory)?;
        for id in &retired_ids {
            plan.processes.remove(&id.to_string());
        }
        plan.save(directory)?;
    }
    Ok(retired_ids)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::change::Change;
    use crate::host::Program;
    use crate::test_fleet::{build_specification, create_authority, get_address};
    use crate::{NodeLaunch, Role};

    #[test]
    fn site_that_an_older_manifest_does_not_know_stays_in_the_plan() {
        let (_temporary, directory, mut authority) =
            create_authority(&build_specification(8, None));
        authority.commit_change(&Change::Retire(NodeId(1))).unwrap();
        let mut plan = HostPlan::default();
        for id in [0, 1, 8].map(NodeId) {
            let listen = get_address(id);
            let role = Role::Site {
                battery: listen,
                battery_unit: 1,
            };
            let program = Program::Node(NodeLaunch { listen, role });
            plan.processes.insert(id.to_string(), program.into());
        }
        plan.save(&directory).unwrap();
        remove_retired_nodes(&directory, authority.get_manifest()).unwrap();
        let names = HostPlan::load(&directory).unwrap().processes.into_keys();
        assert_eq!(Vec::from_iter(names), ["0", "8"]);
    }
}
