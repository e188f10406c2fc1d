//! Child processes that never outlive their parent.

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use rustix::process::{Pid, Resource, Rlimit, getrlimit, kill_process, setrlimit};
use std::collections::BTreeMap;
use std::fmt::Debug;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

pub use rustix::process::Signal;

/// Waits for the end of its standard input, then kills its own process group.
const WATCHDOG_SCRIPT: &str = "trap '' HUP INT TERM; read line; kill -s KILL 0";

/// A set of child processes, each named by a key.
///
/// The children share a process group with a watchdog, which kills the group when the parent's end
/// of a pipe closes, so they end even if the parent gets SIGKILL. Unlike `PR_SET_PDEATHSIG`, this
/// works with `posix_spawn` and does not depend on the lifetime of the spawning thread. Ctrl-C
/// reaches the parent only. Dropping the set kills and reaps all children.
pub struct ProcessSet<K> {
    watchdog: Child,
    children: BTreeMap<K, Child>,
}

impl<K: Ord + Clone + Debug + Send> ProcessSet<K> {
    pub fn new() -> Result<Self> {
        let watchdog = (Command::new("/bin/sh").args(["-c", WATCHDOG_SCRIPT]))
            .process_group(0)
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()
            .context("cannot start /bin/sh as the watchdog process")?;
        Ok(Self {
            watchdog,
            children: BTreeMap::new(),
        })
    }

    /// Starts `command` with an empty standard input. `key` must not name an unreaped child.
    pub fn spawn(&mut self, key: K, command: Command) -> Result<()> {
        self.spawn_all(vec![(key, command)])
    }

    /// Starts the commands in parallel. After an error, those that started remain in the set.
    pub fn spawn_all(&mut self, commands: Vec<(K, Command)>) -> Result<()> {
        for (key, _) in &commands {
            ensure!(!self.contains(key), "process {key:?} is already running");
        }
        let group_id = self.watchdog.id() as i32;
        let results: Vec<_> = (commands.into_par_iter())
            .map(|(key, mut command)| {
                let child = (command.process_group(group_id).stdin(Stdio::null()).spawn())
                    .with_context(|| format!("cannot start process {key:?}: {command:?}"))?;
                Ok((key, child))
            })
            .collect();
        let mut outcome = Ok(());
        for result in results {
            outcome =
                outcome.and(result.map(|(key, child)| drop(self.children.insert(key, child))));
        }
        outcome
    }

    /// Whether `key` names a child that has not been reaped.
    pub fn contains(&self, key: &K) -> bool {
        self.children.contains_key(key)
    }

    pub fn get_process_id(&self, key: &K) -> Option<u32> {
        self.children.get(key).map(Child::id)
    }

    pub fn list_keys(&self) -> impl Iterator<Item = &K> {
        self.children.keys()
    }

    /// Gives access to the pipes of a child.
    pub fn get_child_mut(&mut self, key: &K) -> Option<&mut Child> {
        self.children.get_mut(key)
    }

    /// Returns false if `key` names no child.
    pub fn send_signal(&self, key: &K, signal: Signal) -> bool {
        (self.children.get(key))
            .is_some_and(|child| kill_process(Pid::from_child(child), signal).is_ok())
    }

    /// Removes and returns the children that have exited. Does not block.
    pub fn reap_exited(&mut self) -> Vec<(K, ExitStatus)> {
        let mut exited = Vec::new();
        self.children.retain(|key, child| {
            let status = child.try_wait().ok().flatten();
            exited.extend(status.map(|status| (key.clone(), status)));
            status.is_none()
        });
        exited
    }

    /// Sends SIGKILL to all of `keys`, then waits for them and removes them.
    pub fn kill(&mut self, keys: &[K]) {
        for key in keys {
            self.send_signal(key, Signal::KILL);
        }
        for mut child in keys.iter().filter_map(|key| self.children.remove(key)) {
            let _ = child.wait();
        }
    }

    /// Sends SIGINT to `keys`, paused or not, and kills those that are left after `timeout`.
    /// Returns the number that had to be killed. SIGTERM would make a site drain first.
    pub fn terminate(&mut self, keys: &[K], timeout: Duration) -> usize {
        let deadline = Instant::now() + timeout;
        let mut remaining = keys.to_vec();
        remaining.retain(|key| {
            self.send_signal(key, Signal::INT) && self.send_signal(key, Signal::CONT)
        });
        while !remaining.is_empty() && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(10));
            for key in std::mem::take(&mut remaining) {
                match self.children.get_mut(&key).map(Child::try_wait) {
                    Some(Ok(None)) => remaining.push(key),
                    _ => drop(self.children.remove(&key)),
                }
            }
        }
        self.kill(&remaining);
        remaining.len()
    }
}

impl<K> Drop for ProcessSet<K> {
    fn drop(&mut self) {
        for child in self.children.values_mut() {
            let _ = child.kill();
        }
        // `wait` closes the watchdog's standard input.
        for child in self.children.values_mut().chain([&mut self.watchdog]) {
            let _ = child.wait();
        }
    }
}

/// Raises the soft limit of open files to the hard limit, which children inherit.
/// Fails if the hard limit is below `required_count`.
pub fn raise_file_limit(required_count: u64) -> Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let limit = maximum.unwrap_or(u64::MAX);
    ensure!(
        limit >= required_count,
        "the hard limit of open files (`ulimit -Hn`) is {limit}, but {required_count} are required"
    );
    let current = maximum.or(Some(required_count.max(10_240)));
    setrlimit(Resource::Nofile, Rlimit { current, maximum }).context("cannot raise the file limit")
}
