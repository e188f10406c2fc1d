//! What the sites have saved, and what that has cost the gateways.

use anyhow::Result;
use nexbridge_node::read_wall_clock;
use nexbridge_settlement::Interval;
use nexbridge_types::FleetTime;
use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::sync::mpsc::Receiver;
use std::time::Duration;

/// One acknowledged receipt.
#[derive(Clone)]
pub struct Save {
    pub time: FleetTime,
    /// Empty for an opening receipt.
    pub intervals: Range<Interval>,
    /// The site's neighbors, whether or not the receipt lists them.
    pub peer_count: u32,
    pub matched_count: u32,
    /// The submissions and polls that the receipt has taken.
    pub request_count: u32,
}

pub struct Saves {
    receiver: Receiver<Save>,
    site_count: usize,
    /// `None` is the key of the opening receipts.
    by_interval: BTreeMap<Option<Interval>, Vec<Save>>,
}

impl Saves {
    pub fn new(receiver: Receiver<Save>, site_count: usize) -> Self {
        Self {
            receiver,
            site_count,
            by_interval: BTreeMap::new(),
        }
    }

    fn get_saves(&self, interval: Option<Interval>) -> &[Save] {
        self.by_interval.get(&interval).map_or(&[], Vec::as_slice)
    }

    /// Returns whether all sites have saved `interval` before `timeout_time`.
    pub fn wait_for_interval(
        &mut self,
        interval: Option<Interval>,
        timeout_time: FleetTime,
    ) -> bool {
        while self.get_saves(interval).len() < self.site_count {
            let timeout_ms = timeout_time.0.saturating_sub(read_wall_clock(None).0);
            let Ok(save) = (self.receiver).recv_timeout(Duration::from_millis(timeout_ms)) else {
                return false;
            };
            let opening_key = save.intervals.is_empty().then_some(None);
            for key in save.intervals.clone().map(Some).chain(opening_key) {
                self.by_interval.entry(key).or_default().push(save.clone());
            }
        }
        true
    }

    /// The times count from `start_time`.
    pub fn summarize(&self, interval: Option<Interval>, start_time: FleetTime) -> String {
        let saves = self.get_saves(interval);
        let mut times = Vec::from_iter(saves.iter().map(|save| save.time));
        times.sort_unstable();
        let [median, p90, slowest] = [0.5, 0.9, 1.0].map(|quantile| {
            let rank = (quantile * self.site_count as f64).ceil() as usize;
            match times.get(rank - 1) {
                Some(time) => format!("{:.1} s", time.0.saturating_sub(start_time.0) as f64 / 1e3),
                None => "unsaved".to_owned(),
            }
        });
        let sum = |get_count: fn(&Save) -> u32| f64::from(saves.iter().map(get_count).sum::<u32>());
        format!(
            "{} of {} saved; median {median}, p90 {p90}, slowest {slowest}; {:.2}% of their links matched; {:.2} requests per receipt",
            saves.len(),
            self.site_count,
            100.0 * sum(|save| save.matched_count) / sum(|save| save.peer_count),
            sum(|save| save.request_count) / saves.len() as f64,
        )
    }
}

/// A gateway process's counters since its start.
pub struct GatewayUsage {
    /// Includes the threads that have ended.
    total_cpu_s: f64,
    /// By thread name.
    thread_cpu_s: BTreeMap<String, f64>,
    written_bytes: u64,
    peak_memory_kib: u64,
}

impl GatewayUsage {
    pub fn read(process_id: u32) -> Result<Self> {
        let process = procfs::process::Process::new(process_id.cast_signed())?;
        let get_cpu_s = |stat: &procfs::process::Stat| {
            (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64
        };
        let mut thread_cpu_s = BTreeMap::new();
        for stat in process.tasks()?.flatten().flat_map(|task| task.stat()) {
            // The main thread runs dispatch.
            let is_main = stat.pid == process.pid;
            let name = if is_main { "dispatch" } else { &stat.comm };
            *thread_cpu_s.entry(name.to_owned()).or_default() += get_cpu_s(&stat);
        }
        Ok(Self {
            total_cpu_s: get_cpu_s(&process.stat()?),
            thread_cpu_s,
            written_bytes: process.io()?.write_bytes,
            peak_memory_kib: process.status()?.vmhwm.unwrap_or(0),
        })
    }

    pub fn subtract(mut self, earlier: &Self) -> Self {
        self.total_cpu_s -= earlier.total_cpu_s;
        for (name, cpu_s) in &mut self.thread_cpu_s {
            *cpu_s -= earlier.thread_cpu_s.get(name).unwrap_or(&0.0);
        }
        self.written_bytes -= earlier.written_bytes;
        self
    }
}

impl fmt::Display for GatewayUsage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        /// Less is not worth listing.
        const MIN_CPU_S: f64 = 0.05;
        write!(formatter, "CPU {:.1} s", self.total_cpu_s)?;
        for (name, cpu_s) in (self.thread_cpu_s.iter()).filter(|(_, cpu_s)| **cpu_s >= MIN_CPU_S) {
            write!(formatter, ", {name} {cpu_s:.1} s")?;
        }
        write!(
            formatter,
            "; {} MB written; peak {} MiB",
            self.written_bytes / 1_000_000,
            self.peak_memory_kib >> 10
        )
    }
}
