//! `schedule.csv`, and the charge target of `scenario.toml`.

use crate::{Scenario, SetpointRow, read_setpoints};
use nexbridge_tables::error::FileError;
use nexbridge_types::baseline::{ChargeTarget, MAX_STEP_COUNT, Schedule, ScheduleStep};
use nexbridge_types::{FleetTime, Power};
use serde::{Deserialize, Serialize};
use std::path::Path;

/// The operator submits the schedule at time 0, and every site has it by this time.
pub const MIN_STEP_TIME_S: f64 = 5.0;
/// The last step holds this long after the end of the run, which covers its settlement.
const END_MARGIN_S: f64 = 3_600.0;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChargeTargetSettings {
    pub percent: f64,
    pub max_mw: f64,
    pub lead_s: u32,
}

impl From<ChargeTargetSettings> for ChargeTarget {
    fn from(settings: ChargeTargetSettings) -> Self {
        Self {
            stored_permille: u16::try_from((settings.percent * 10.0).round() as i64)
                .unwrap_or(u16::MAX),
            max_power: Power((settings.max_mw * 1e6).round() as i64),
            lead_s: settings.lead_s,
        }
    }
}

pub(crate) fn read_schedule(path: &Path) -> Result<Vec<SetpointRow>, FileError> {
    let rows = read_setpoints(path)?;
    let is_valid = rows.len() < MAX_STEP_COUNT
        && rows.iter().all(|row| row.time_s >= MIN_STEP_TIME_S)
        && rows
            .windows(2)
            .all(|pair| pair[1].time_s - pair[0].time_s >= 1.001);
    let message = format!(
        "expected fewer than {MAX_STEP_COUNT} rows, from {MIN_STEP_TIME_S} s on and over 1 s apart"
    );
    is_valid
        .then_some(rows)
        .ok_or_else(|| FileError::new(path, message))
}

impl Scenario {
    /// If so, its setpoints are offsets.
    pub fn has_baseline(&self) -> bool {
        !self.schedule.is_empty() || self.settings.charge_target.is_some()
    }

    /// `origin` is the fleet time of time 0.
    pub fn build_schedule(&self, origin: FleetTime) -> Schedule {
        let end = self.schedule.last().map(|last| SetpointRow {
            time_s: last.time_s.max(self.settings.duration_s) + END_MARGIN_S,
            power: Power::ZERO,
        });
        let steps = self
            .schedule
            .iter()
            .copied()
            .chain(end)
            .map(|row| ScheduleStep {
                starts_at: FleetTime(origin.0 + (row.time_s * 1e3).round() as u64),
                power: row.power,
                ramp: Power::ZERO,
            });
        Schedule(steps.collect())
    }
}
