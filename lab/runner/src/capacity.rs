//! How many site processes this machine can run.

use anyhow::Result;
use nix::sys::resource::{Resource, getrlimit};
use nix::sys::statvfs::statvfs;
use std::path::PathBuf;
use sysinfo::{MemoryRefreshKind, RefreshKind, System};

/// Every prepared command holds a log file open, and every spawn copies the descriptor table.
pub const SPAWN_BATCH_SIZE: usize = 256;
/// File descriptors besides the battery simulator's connection to each site.
pub const RESERVED_FILE_COUNT: usize = SPAWN_BATCH_SIZE + 256;
/// A setpoint wakes all sites at once. With twice as many, their queue delays some responses beyond the
/// 0.3 s that P1 allows. See `journal/cpu-per-site.md`.
const SITES_PER_CORE: u64 = 64;
/// Cores that are idle for this share of the time count in full.
const MIN_IDLE_SHARE: f32 = 0.9;
const REFERENCE_SITE_COUNT: u64 = 4000;
/// PSS, kernel stacks, page tables, socket buffers and traces, with a margin of about two.
const MEMORY_PER_SITE: u64 = 6 << 20;
const MEMORY_DIRECTORY: &str = "/dev/shm";
/// A site's files take 0.2 MiB at first, and its ledger's write-ahead log grows to 1 MiB.
const FILE_SIZE_PER_SITE: u128 = 2 << 20;
/// Threads count against `RLIMIT_NPROC`, as do the user's other processes.
const TASKS_PER_SITE: u64 = 7;

/// Returns the directory for the files of a run that keeps none. Real sites have a disk each, whereas here the first
/// transactions of all ledgers would queue for one, so it is in memory if that has room and `TMPDIR` is not set.
pub fn choose_temporary_directory(site_count: usize) -> PathBuf {
    let has_room = statvfs(MEMORY_DIRECTORY).is_ok_and(|usage| {
        u128::from(usage.blocks_available()) * u128::from(usage.fragment_size())
            >= FILE_SIZE_PER_SITE * site_count as u128
    });
    if has_room && std::env::var_os("TMPDIR").is_none() {
        MEMORY_DIRECTORY.into()
    } else {
        std::env::temp_dir()
    }
}

pub fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Dense sites run only when no other program does, so a busy core carries none.
fn count_idle_cores() -> Result<usize> {
    let affinity = rustix::thread::sched_getaffinity(None)?;
    let mut system = System::new();
    system.refresh_cpu_usage();
    std::thread::sleep(2 * sysinfo::MINIMUM_CPU_UPDATE_INTERVAL);
    system.refresh_cpu_usage();
    let idle_count: f32 = (system.cpus().iter().enumerate())
        .filter(|(index, _)| affinity.is_set(*index))
        .map(|(_, cpu)| 1.0 - cpu.cpu_usage() / 100.0)
        .sum();
    Ok(((idle_count / MIN_IDLE_SHARE) as usize).clamp(1, count_cores()))
}

/// Returns the largest fleet, up to the reference size, that the machine's idle cores, free memory, file
/// limit and process limit allow. Limits of the control group count too.
pub fn choose_site_count() -> Result<usize> {
    let refresh = RefreshKind::nothing().with_memory(MemoryRefreshKind::everything());
    let system = System::new_with_specifics(refresh);
    let group_limit = system.cgroup_limits().map(|limits| limits.total_memory);
    let memory = system
        .available_memory()
        .min(group_limit.unwrap_or(u64::MAX));
    let limits = [
        count_idle_cores()? as u64 * SITES_PER_CORE,
        memory / MEMORY_PER_SITE,
        (getrlimit(Resource::RLIMIT_NOFILE)?.1).saturating_sub(RESERVED_FILE_COUNT as u64),
        getrlimit(Resource::RLIMIT_NPROC)?.0 / TASKS_PER_SITE,
    ];
    Ok(limits
        .into_iter()
        .fold(REFERENCE_SITE_COUNT, u64::min)
        .max(1) as usize)
}
