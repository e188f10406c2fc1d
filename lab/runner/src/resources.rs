//! CPU time and memory of site processes.
//!
//! CPU time is read only when a process starts or stops counting, and memory only after the run,
//! so measuring costs nothing while setpoints are timed.

use nexbridge_scenario::traces::ResourceRow;
use nexbridge_types::NodeId;
use nix::unistd::Pid;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

#[derive(Default)]
struct Usage {
    cpu_time: Duration,
    running_time: Duration,
    /// The process id, its CPU time and the instant at which the open period began.
    open_period: Option<(u32, Duration, Instant)>,
}

/// Sums the periods in which each site was running, across restarts and pauses.
#[derive(Default)]
pub struct ResourceMeter(BTreeMap<NodeId, Usage>);

impl ResourceMeter {
    pub fn start_period(&mut self, id: NodeId, process_id: u32) {
        if let Some(cpu_time) = read_cpu_time(process_id).filter(|_| !id.is_gateway()) {
            let usage = self.0.entry(id).or_default();
            usage.open_period = Some((process_id, cpu_time, Instant::now()));
        }
    }

    /// The process must not have been reaped.
    pub fn end_period(&mut self, id: NodeId) {
        if let Some(usage) = self.0.get_mut(&id)
            && let Some((process_id, initial_cpu_time, start)) = usage.open_period.take()
            && let Some(cpu_time) = read_cpu_time(process_id)
        {
            usage.cpu_time += cpu_time.saturating_sub(initial_cpu_time);
            usage.running_time += start.elapsed();
        }
    }

    /// Returns a row for every site that ran for at least one second.
    pub fn build_rows(
        &self,
        get_process_id: impl Fn(NodeId) -> Option<u32>,
        get_sent_bytes: impl Fn(NodeId) -> Option<u64>,
    ) -> Vec<ResourceRow> {
        let usages = self.0.iter();
        (usages.filter(|(_, usage)| usage.running_time >= Duration::from_secs(1)))
            .map(|(&site_id, usage)| {
                let running_time_s = usage.running_time.as_secs_f64();
                let cpu_fraction = usage.cpu_time.as_secs_f64() / running_time_s;
                ResourceRow {
                    site_id,
                    cpu_percent: Some((cpu_fraction * 1e6).round() / 1e4),
                    pss_bytes: (get_process_id(site_id).and_then(read_pss_bytes))
                        .map(|bytes| bytes as f64),
                    sent_bytes_per_s: get_sent_bytes(site_id)
                        .map(|bytes| (bytes as f64 / running_time_s).round()),
                }
            })
            .collect()
    }
}

/// The process's CPU clock counts nanoseconds, whereas `/proc/PID/stat` counts ticks of 10 ms.
fn read_cpu_time(process_id: u32) -> Option<Duration> {
    let clock = nix::time::clock_getcpuclockid(Pid::from_raw(process_id as i32)).ok()?;
    clock.now().ok().map(Duration::from)
}

fn read_pss_bytes(process_id: u32) -> Option<u64> {
    let process = procfs::process::Process::new(process_id as i32).ok()?;
    let maps = process.smaps_rollup().ok()?.memory_map_rollup;
    maps.0.first()?.extension.map.get("Pss").copied()
}
