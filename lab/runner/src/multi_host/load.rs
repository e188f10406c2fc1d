//! What a host's cores do during a run, sampled from `/proc/stat`.

use super::series::Series;
use crate::Interrupt;
use crate::clock::RunClock;
use anyhow::{Context, Result};
use procfs::{CpuTime, CurrentSI, KernelStats};
use serde::{Deserialize, Serialize};
use std::array;

/// The kernel counts ticks of 10 ms per core, so a shorter period would add only rounding noise.
const SAMPLE_PERIOD_S: f64 = 0.05;
/// `kernel` is system calls, sending included. `interrupts` is mostly the delivery of datagrams.
pub const CORE_STATES: [&str; 6] = ["programs", "kernel", "interrupts", "disk", "stolen", "idle"];

/// Ticks of all cores in each of [`CORE_STATES`].
pub type CoreTicks = [f64; CORE_STATES.len()];

fn convert_ticks(time: &CpuTime) -> CoreTicks {
    [
        time.user + time.nice,
        time.system,
        time.irq.unwrap_or(0) + time.softirq.unwrap_or(0),
        time.iowait.unwrap_or(0),
        time.steal.unwrap_or(0),
        time.idle,
    ]
    .map(|tick_count| tick_count as f64)
}

/// Pairs of a time and the ticks since the boot, sorted by time.
#[derive(Default)]
pub struct CoreLoad(pub Vec<(f64, CoreTicks)>);

impl CoreLoad {
    /// Samples from time 0, or from now if that is later, until `stop` is set.
    pub fn record(clock: &RunClock, stop: &Interrupt) -> Result<Self> {
        let mut samples = Vec::new();
        let mut due_s = 0.0;
        while clock.sleep_until(due_s, stop).is_ok() {
            let statistics = KernelStats::current().context("cannot read /proc/stat")?;
            let time_s = clock.get_time_s();
            samples.push((time_s, convert_ticks(&statistics.total)));
            due_s = time_s + SAMPLE_PERIOD_S;
        }
        Ok(Self(samples))
    }

    /// Returns the ticks from `start_s` to `end_s`, or `None` if the samples do not cover that time.
    pub fn count_ticks(&self, start_s: f64, end_s: f64) -> Option<CoreTicks> {
        let start = self.interpolate_ticks(start_s)?;
        let end = self.interpolate_ticks(end_s)?;
        // The kernel's count of the time on disk can step back.
        Some(array::from_fn(|state| (end[state] - start[state]).max(0.0)))
    }

    fn interpolate_ticks(&self, time_s: f64) -> Option<CoreTicks> {
        let next_index = self.0.partition_point(|sample| sample.0 <= time_s);
        let (previous_s, previous) = self.0.get(next_index.checked_sub(1)?)?;
        let (next_s, next) = self.0.get(next_index)?;
        let fraction = (time_s - previous_s) / (next_s - previous_s);
        Some(array::from_fn(|state| {
            previous[state] + fraction * (next[state] - previous[state])
        }))
    }
}

/// A [`CoreLoad`] in a part.
#[derive(Serialize, Deserialize)]
pub struct LoadSeries {
    times_s: Series,
    ticks: [Series; CORE_STATES.len()],
}

impl LoadSeries {
    pub fn encode(load: &CoreLoad) -> Self {
        let encode_state = |state| Series::encode(1.0, load.0.iter().map(|row| row.1[state]));
        Self {
            times_s: Series::encode(1e-3, load.0.iter().map(|row| row.0)),
            ticks: array::from_fn(encode_state),
        }
    }

    pub fn decode(&self) -> CoreLoad {
        let mut columns = self.ticks.each_ref().map(Series::decode);
        let samples = self.times_s.decode().map(|time_s| {
            let ticks = array::from_fn(|state| columns[state].next().unwrap_or(0.0));
            (time_s, ticks)
        });
        CoreLoad(samples.collect())
    }
}
