//! The figures of the main job: one row per setpoint and fault event, and their distributions.

use super::Distribution;
use serde::Serialize;
use std::collections::BTreeMap;

/// The distance of one sample from the expected power.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct PowerError {
    pub time_s: f64,
    /// Delivered minus expected power.
    pub error_kw: f64,
    /// The magnitude, as a share of the larger of the previous and the current expected power, or of
    /// 100 times the least tolerance if that is larger.
    pub percent: f64,
}

pub(super) fn find_worst_error(errors: impl Iterator<Item = PowerError>) -> Option<PowerError> {
    errors.max_by(|left, right| left.percent.total_cmp(&right.percent))
}

/// One change of the command.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct SetpointFigures {
    pub time_s: f64,
    pub command_w: f64,
    /// Whether the response finished before the next change. Otherwise the two times below continue
    /// until a later response finishes, or the run ends.
    pub is_finished: bool,
    pub response_time_s: f64,
    pub outside_time_s: f64,
    /// From the end of the settling time until the next change.
    pub worst_error: Option<PowerError>,
}

/// The start or the end of a fault. Both figures omit the settling time of each setpoint.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct FaultEventFigures {
    pub time_s: f64,
    /// Such as `kill start`, `partition end`, `site crash start` or `gateway crash start`.
    pub event: String,
    pub node_count: usize,
    pub outside_time_s: f64,
    pub worst_error: Option<PowerError>,
}

/// How the summed power followed the setpoints, in one run or in several.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct TrackingFigures {
    /// Of all setpoints.
    pub response_time_s: Option<Distribution>,
    /// The same, if there was no fault other than one site's crash a minute.
    pub calm_response_time_s: Option<Distribution>,
    pub unfinished_response_count: usize,
    pub setpoint_outside_time_s: Option<Distribution>,
    pub fault_outside_time_s_by_event: BTreeMap<String, Distribution>,
    pub worst_error: Option<PowerError>,
    /// The share of `judged_time_s` in which power was within tolerance.
    pub within_tolerance_percent: Option<f64>,
    /// The duration without the settling time of each setpoint.
    pub judged_time_s: f64,
    /// The part of `judged_time_s` in which power was out of tolerance.
    pub judged_outside_time_s: f64,
    pub setpoints: Vec<SetpointFigures>,
    pub fault_events: Vec<FaultEventFigures>,
}

impl TrackingFigures {
    /// Returns the figures over the setpoints and fault events of all `runs`.
    pub fn pool_runs<'a>(runs: impl IntoIterator<Item = &'a Self>) -> Self {
        let mut pooled = Self::default();
        let mut is_calm = true;
        for run in runs {
            pooled.setpoints.extend_from_slice(&run.setpoints);
            pooled.fault_events.extend_from_slice(&run.fault_events);
            pooled.judged_time_s += run.judged_time_s;
            pooled.judged_outside_time_s += run.judged_outside_time_s;
            is_calm &= run.calm_response_time_s.is_some();
        }
        pooled.add_distributions(is_calm)
    }

    /// Derives the other fields from the rows and the judged times.
    pub(super) fn add_distributions(self, is_calm: bool) -> Self {
        let summarize_setpoints = |get_time_s: fn(&SetpointFigures) -> f64| {
            Distribution::new(self.setpoints.iter().map(get_time_s).collect())
        };
        let response_time_s = summarize_setpoints(|setpoint| setpoint.response_time_s);
        let mut times_by_event = BTreeMap::<_, Vec<_>>::new();
        for row in &self.fault_events {
            let times = times_by_event.entry(row.event.clone()).or_default();
            times.push(row.outside_time_s);
        }
        let setpoint_errors = self.setpoints.iter().map(|row| row.worst_error);
        let fault_errors = self.fault_events.iter().map(|row| row.worst_error);
        Self {
            response_time_s,
            calm_response_time_s: response_time_s.filter(|_| is_calm),
            unfinished_response_count: (self.setpoints.iter())
                .filter(|setpoint| !setpoint.is_finished)
                .count(),
            setpoint_outside_time_s: summarize_setpoints(|setpoint| setpoint.outside_time_s),
            fault_outside_time_s_by_event: (times_by_event.into_iter())
                .filter_map(|(event, times)| Some((event, Distribution::new(times)?)))
                .collect(),
            worst_error: find_worst_error(setpoint_errors.chain(fault_errors).flatten()),
            within_tolerance_percent: (self.judged_time_s > 0.0)
                .then(|| 100.0 * (1.0 - self.judged_outside_time_s / self.judged_time_s)),
            ..self
        }
    }

    /// A label and a formatted value for each figure that the traces show.
    pub fn format_rows(&self) -> Vec<(String, String)> {
        let mut rows = Vec::new();
        for (label, times) in [
            ("Response time, all setpoints", self.response_time_s),
            ("Calm response time", self.calm_response_time_s),
            ("Time outside per setpoint", self.setpoint_outside_time_s),
        ] {
            rows.extend(times.map(|times| (label.to_owned(), times.format_with_unit("s"))));
        }
        if self.unfinished_response_count > 0 {
            let count = self.unfinished_response_count;
            rows.push(("Unfinished responses".to_owned(), count.to_string()));
        }
        for (event, times) in &self.fault_outside_time_s_by_event {
            rows.push((
                format!("Time outside, {event}"),
                times.format_with_unit("s"),
            ));
        }
        if let Some(error) = self.worst_error {
            let value = format!(
                "{:.1}% ({:.1} kW at {:.2} s)",
                error.percent, error.error_kw, error.time_s
            );
            rows.push(("Worst error".to_owned(), value));
        }
        if let Some(percent) = self.within_tolerance_percent {
            let value = format!("{percent:.2}% of {:.0} s", self.judged_time_s);
            rows.push(("Time within tolerance".to_owned(), value));
        }
        rows
    }
}
