//! The traces of each start of a host, kept durable so that they survive a loss of power.

use crate::Interrupt;
use crate::clock::RunClock;
use anyhow::Result;
use nexbridge_scenario::{Scenario, Traces};
use std::fs::{self, File};
use std::path::{Path, PathBuf};

const SYNC_PERIOD_S: f64 = 0.25;

/// Creates the directory for traces from `start_s` on. Its name is that time in milliseconds.
pub fn create_segment(segments_path: &Path, start_s: f64) -> Result<PathBuf> {
    let path = segments_path.join(((start_s * 1e3).floor() as i64).to_string());
    fs::create_dir_all(&path)?;
    Ok(path)
}

/// Synchronizes the files of a segment periodically, until `stop` is set.
pub fn sync_segment(path: &Path, clock: &RunClock, stop: &Interrupt) -> Result<()> {
    while (clock.sleep_until(clock.get_time_s() + SYNC_PERIOD_S, stop)).is_ok() {
        for entry in fs::read_dir(path)? {
            File::open(entry?.path())?.sync_data()?;
        }
    }
    Ok(())
}

/// Joins the streamed traces of all segments into `traces`. Returns the periods in which the host
/// was down, each from the last row before it to the start of the next segment.
pub fn join_segments(
    segments_path: &Path,
    scenario: &Scenario,
    traces: &mut Traces,
) -> Result<Vec<(f64, f64)>> {
    let mut segments = Vec::new();
    for entry in fs::read_dir(segments_path)? {
        let entry = entry?;
        let start_ms: i64 = entry.file_name().to_string_lossy().parse()?;
        segments.push((start_ms, entry.path()));
    }
    segments.sort();
    let mut joined = Traces::default();
    let mut outages = Vec::new();
    let mut covered_s = 0.0_f64;
    for (start_ms, path) in segments {
        let start_s = start_ms as f64 / 1e3;
        if start_s > covered_s && covered_s < scenario.settings.duration_s {
            outages.push((covered_s, start_s));
        }
        remove_incomplete_lines(&path)?;
        let segment = Traces::load(&path, scenario)?;
        let last_power_s = segment.power.last().map(|row| row.time_s);
        let last_status_s = segment.status.last().map(|row| row.time_s);
        covered_s = covered_s.max(last_power_s.or(last_status_s).unwrap_or(0.0).max(start_s));
        let power = segment.power.into_iter();
        (joined.power).extend(power.filter(|row| row.time_s >= start_s));
        let batteries = segment.batteries.into_iter();
        (joined.batteries).extend(batteries.filter(|row| row.time_s >= start_s));
        joined.setpoints.extend(segment.setpoints);
        joined.status.extend(segment.status);
    }
    (traces.power, traces.batteries) = (joined.power, joined.batteries);
    (traces.setpoints, traces.status) = (joined.setpoints, joined.status);
    Ok(outages)
}

/// After a loss of power, a file can be empty or end in a partial line or in zeros.
fn remove_incomplete_lines(segment_path: &Path) -> Result<()> {
    for entry in fs::read_dir(segment_path)? {
        let path = entry?.path();
        let bytes = fs::read(&path)?;
        let written = bytes.split(|byte| *byte == 0).next().unwrap_or_default();
        match written.iter().rposition(|byte| *byte == b'\n') {
            Some(index) => (File::options().write(true).open(path)?).set_len(index as u64 + 1)?,
            None => fs::remove_file(path)?,
        }
    }
    Ok(())
}
