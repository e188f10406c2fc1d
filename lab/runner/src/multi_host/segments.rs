//! The traces of each start of a host, kept durable so that they survive a loss of power.

use super::part::POWER_SAMPLES_PER_S;
use crate::Interrupt;
use crate::clock::RunClock;
use anyhow::Result;
use nexbridge_scenario::traces::PowerRow;
use nexbridge_scenario::{Scenario, Traces};
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

const SYNC_PERIOD_S: f64 = 0.1;
const MAX_HOLD_TIME_S: f64 = 1.2;
/// Holds the latest time at which the host was up.
const HEARTBEAT_FILE_NAME: &str = "heartbeat";

/// Creates the directory for traces from `start_s` on. Its name is that time in milliseconds.
pub fn create_segment(segments_path: &Path, start_s: f64) -> Result<PathBuf> {
    let path = segments_path.join(((start_s * 1e3).floor() as i64).to_string());
    fs::create_dir_all(&path)?;
    Ok(path)
}

/// Writes the heartbeat and synchronizes the files of a segment periodically, until `stop` is set.
pub fn sync_segment(path: &Path, clock: &RunClock, stop: &Interrupt) -> Result<()> {
    let heartbeat = File::create(path.join(HEARTBEAT_FILE_NAME))?;
    while (clock.sleep_until(clock.get_time_s() + SYNC_PERIOD_S, stop)).is_ok() {
        heartbeat.write_all_at(format!("{:16.3}\n", clock.get_time_s()).as_bytes(), 0)?;
        for entry in fs::read_dir(path)? {
            File::open(entry?.path())?.sync_data()?;
        }
    }
    Ok(())
}

/// Joins the streamed traces of all segments into `traces`. Returns the periods in which the host
/// was down, each from its last heartbeat to the start of the next segment.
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
        let mut segment = Traces::load(&path, scenario)?;
        let heartbeat = fs::read_to_string(path.join(HEARTBEAT_FILE_NAME)).unwrap_or_default();
        let end_s = heartbeat.trim().parse().unwrap_or(start_s);
        extend_power(&mut segment.power, end_s.min(scenario.settings.duration_s));
        let last_power_s = segment.power.last().map_or(0.0, |row| row.time_s);
        covered_s = covered_s.max(end_s).max(last_power_s);
        let power = segment.power.into_iter();
        (joined.power).extend(power.filter(|row| row.time_s >= start_s));
        let batteries = segment.batteries.into_iter();
        (joined.batteries).extend(batteries.filter(|row| row.time_s >= start_s));
        joined.setpoints.extend(segment.setpoints);
        joined.status.extend(segment.status);
        traces.exclusions.extend(segment.exclusions);
        // An operator that restarts gives the earlier caps again.
        (traces.limits).extend(segment.limits.iter().skip(traces.limits.len()));
        (traces.zone_limits).extend(segment.zone_limits.iter().skip(traces.zone_limits.len()));
    }
    (traces.power, traces.batteries) = (joined.power, joined.batteries);
    (traces.setpoints, traces.status) = (joined.setpoints, joined.status);
    Ok(outages)
}

/// The battery simulator flushes once a second, so a crash loses its last samples. This repeats the
/// last flushed value until `end_s`, for at most `MAX_HOLD_TIME_S`.
fn extend_power(rows: &mut Vec<PowerRow>, end_s: f64) {
    let Some(&last) = rows.last() else { return };
    let end_s = end_s.min(last.time_s + MAX_HOLD_TIME_S);
    let times_s = (1..).map(|count| last.time_s + f64::from(count) / POWER_SAMPLES_PER_S);
    let times_s = times_s.take_while(|time_s| *time_s <= end_s);
    rows.extend(times_s.map(|time_s| PowerRow { time_s, ..last }));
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
