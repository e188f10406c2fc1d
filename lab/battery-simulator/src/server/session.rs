//! Applies control commands to a server and writes its traces.

use super::BatteryServer;
use super::shard::TraceSchedule;
use crate::control::Command;
use crate::{LimitViolations, POWER_SAMPLE_INTERVAL};
use nexbridge_scenario::FileError;
use nexbridge_scenario::traces::{BatteryRow, GrossPowerRow, PowerRow, TraceWriter};
use nexbridge_types::{Instant, NodeId};
use std::io;
use std::num::NonZeroU32;
use std::path::PathBuf;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::thread;
use std::time::{Duration, SystemTime};

/// Also the most that the traces and the state file lose if the process is killed.
const FLUSH_INTERVAL: Duration = Duration::from_secs(1);
/// If time 0 is at most this old, the traces begin there with the batteries' current state.
/// Otherwise they begin at the current time.
const MAX_BACKFILL: Duration = Duration::from_secs(2);
const MAX_ORIGIN_DELAY: Duration = Duration::from_secs(86_400);

#[derive(Clone, Debug)]
pub struct TraceOptions {
    /// An existing directory for `power.csv`, `gross_power.csv` and `batteries.csv`.
    pub output_directory: PathBuf,
    /// Seconds between the rows of one site in `batteries.csv`.
    pub row_interval_s: NonZeroU32,
}

#[derive(Debug, thiserror::Error)]
pub enum SessionError {
    #[error(transparent)]
    File(#[from] FileError),
    #[error("site {0} is not served by this process")]
    UnknownSite(NodeId),
    #[error("the start command was sent twice")]
    DuplicateStart,
    #[error("origin_unix_us {0} is more than a day in the future")]
    OriginTooLate(u64),
    #[error("cannot use the state file {0}")]
    StateFile(PathBuf, #[source] io::Error),
    #[error("{0} must be from 0.01 to 1e9, not {1}")]
    InvalidDuration(&'static str, f64),
}

struct TraceFiles {
    power: TraceWriter<PowerRow>,
    gross_power: TraceWriter<GrossPowerRow>,
    batteries: TraceWriter<BatteryRow>,
    row_interval: Duration,
    /// Present after the start command.
    schedule: Option<TraceSchedule>,
}

/// One run of a [`BatteryServer`], from before time 0 until the traces are complete.
pub struct Session<'a> {
    server: &'a BatteryServer,
    trace: Option<TraceFiles>,
    state_path: Option<PathBuf>,
}

fn parse_duration(
    name: &'static str,
    seconds: Option<f64>,
) -> Result<Option<Duration>, SessionError> {
    match seconds {
        Some(seconds) if !(0.01..=1e9).contains(&seconds) => {
            Err(SessionError::InvalidDuration(name, seconds))
        }
        _ => Ok(seconds.map(|seconds| Duration::from_micros((seconds * 1e6).round() as u64))),
    }
}

fn get_next_sample_time(origin: Instant, now: Instant) -> Instant {
    let interval_us = POWER_SAMPLE_INTERVAL.as_micros() as u64;
    Instant(origin.0 + (now.0 - origin.0 + 1).next_multiple_of(interval_us))
}

impl<'a> Session<'a> {
    /// Restores the batteries from `state_path` if that file exists, and creates the trace files.
    pub fn new(
        server: &'a BatteryServer,
        options: Option<TraceOptions>,
        state_path: Option<PathBuf>,
    ) -> Result<Self, SessionError> {
        if let Some(path) = &state_path {
            server
                .restore_state(path)
                .map_err(|error| SessionError::StateFile(path.clone(), error))?;
        }
        let create_files = |options: TraceOptions| -> Result<_, FileError> {
            Ok(TraceFiles {
                power: TraceWriter::create(&options.output_directory)?,
                gross_power: TraceWriter::create(&options.output_directory)?,
                batteries: TraceWriter::create(&options.output_directory)?,
                row_interval: Duration::from_secs(options.row_interval_s.get().into()),
                schedule: None,
            })
        };
        Ok(Self {
            server,
            trace: options.map(create_files).transpose()?,
            state_path,
        })
    }

    /// Runs until `Finish` or until `commands` is disconnected, and completes the traces.
    pub fn run(mut self, commands: &Receiver<Command>) -> Result<LimitViolations, SessionError> {
        let mut flush_time = self.server.state.get_time();
        loop {
            let now = self.server.state.get_time();
            if now >= flush_time {
                self.write_traces(now)?;
                self.save_state()?;
                flush_time = now + FLUSH_INTERVAL;
            }
            match commands.recv_timeout(flush_time - now) {
                Ok(Command::Start {
                    origin_unix_us,
                    duration_s,
                    settlement_interval_s,
                }) => self.start_traces(
                    origin_unix_us,
                    parse_duration("duration_s", duration_s)?,
                    parse_duration("settlement_interval_s", settlement_interval_s)?,
                )?,
                Ok(Command::SetMisbehavior {
                    site_id,
                    misbehavior,
                    is_active,
                }) => {
                    self.server
                        .set_misbehavior(site_id, misbehavior, is_active)?;
                }
                Ok(Command::SetTransportFaults { site_id, faults }) => {
                    self.server.set_transport_faults(site_id, faults)?;
                }
                Err(RecvTimeoutError::Timeout) => {}
                Ok(Command::Finish) | Err(RecvTimeoutError::Disconnected) => break,
            }
        }
        self.finish_traces()?;
        self.save_state()?;
        Ok(self.server.get_violations())
    }

    fn save_state(&self) -> Result<(), SessionError> {
        let Some(path) = &self.state_path else {
            return Ok(());
        };
        self.server
            .save_state(path)
            .map_err(|error| SessionError::StateFile(path.clone(), error))
    }

    fn start_traces(
        &mut self,
        origin_unix_us: u64,
        duration: Option<Duration>,
        settlement_interval: Option<Duration>,
    ) -> Result<(), SessionError> {
        let Some(trace) = &mut self.trace else {
            return Ok(());
        };
        let wall_origin = SystemTime::UNIX_EPOCH + Duration::from_micros(origin_unix_us);
        let now = self.server.state.get_time();
        let origin = match SystemTime::now().duration_since(wall_origin) {
            Err(delay) if delay.duration() > MAX_ORIGIN_DELAY => {
                return Err(SessionError::OriginTooLate(origin_unix_us));
            }
            Ok(age) => Instant(now.0 - age.as_micros() as u64),
            Err(delay) => now + delay.duration(),
        };
        let schedule = TraceSchedule {
            origin,
            start: if now - origin <= MAX_BACKFILL {
                origin
            } else {
                get_next_sample_time(origin, now)
            },
            end: duration.map_or(Instant(u64::MAX), |duration| origin + duration),
            row_intervals: [
                trace.row_interval,
                settlement_interval.unwrap_or(trace.row_interval),
            ],
        };
        if trace.schedule.replace(schedule).is_some() {
            return Err(SessionError::DuplicateStart);
        }
        for (mut shard, _) in self.server.state.lock_each_shard() {
            shard.start_trace(schedule);
        }
        Ok(())
    }

    /// Writes everything up to `time`, which must not be in the future.
    fn write_traces(&mut self, time: Instant) -> Result<(), FileError> {
        let Some(TraceFiles {
            power,
            gross_power,
            batteries,
            schedule: Some(schedule),
            ..
        }) = &mut self.trace
        else {
            return Ok(());
        };
        if time < schedule.start {
            return Ok(());
        }
        let mut power_rows = Vec::new();
        let mut battery_rows = Vec::new();
        for (mut shard, _) in self.server.state.lock_each_shard() {
            let (mut samples, rows) = shard.drain_trace(time, schedule.get_time_s(time));
            samples.retain(|sample| sample.time <= schedule.end);
            power_rows.resize(
                samples.len(),
                PowerRow {
                    time_s: 0.0,
                    total_power_w: 0.0,
                    gross_power_w: None,
                },
            );
            for (row, sample) in power_rows.iter_mut().zip(samples) {
                row.time_s = schedule.get_time_s(sample.time);
                row.total_power_w += sample.total_power.0 as f64;
                *row.gross_power_w.get_or_insert(0.0) += sample.gross_power.0 as f64;
            }
            battery_rows.extend(rows);
        }
        battery_rows.sort_by(|first, second| first.time_s.total_cmp(&second.time_s));
        power_rows.iter().try_for_each(|row| power.write_row(row))?;
        battery_rows
            .iter()
            .try_for_each(|row| batteries.write_row(row))?;
        (power_rows.iter().filter_map(PowerRow::to_gross_row))
            .try_for_each(|row| gross_power.write_row(&row))?;
        gross_power.flush()?;
        power.flush()?;
        batteries.flush()
    }

    /// Ends the traces at the next power sample, or at their scheduled end if that is near, so
    /// that hosts with slightly different clocks write the same rows.
    fn finish_traces(&mut self) -> Result<(), FileError> {
        let Some(TraceFiles {
            schedule: Some(schedule),
            ..
        }) = &mut self.trace
        else {
            return Ok(());
        };
        let state = &self.server.state;
        let shards: Vec<_> = state.lock_each_shard().collect();
        let now = state.get_time();
        if now < schedule.origin {
            return Ok(());
        }
        if schedule.end - now > FLUSH_INTERVAL {
            schedule.end = get_next_sample_time(schedule.origin, now);
        }
        let end = schedule.end;
        for (mut shard, _) in shards {
            shard.end_trace(end);
        }
        thread::sleep(end - now);
        self.write_traces(end)
    }
}
