//! Measures the response time, the time outside and the worst error from the summed battery power.

use super::ramp::compute_ramp_time_s;
use super::samples::slice_by_time;
use super::timing::{TRANSIENT_S, get_expected_w};
use super::tolerance::RELATIVE_TOLERANCE;
use super::tracking::find_worst_error;
use super::{
    DISPATCH_DEADLINE_S, FaultEventFigures, PowerError, Run, SetpointFigures, TrackingFigures,
};
use crate::{Fault, FaultAction};

/// The settling time: how long after a setpoint change an error is neither a fault's nor the worst.
const SETTLING_TIME_S: f64 = 0.3;
/// The same with field inverters or mobile links.
const SLOW_SETTLING_TIME_S: f64 = 0.7;
/// A fault's effect can be delayed this long, by a reversion timeout of 3 s on a timer that is 2 s late.
const MIN_FAULT_WINDOW_S: f64 = 5.0;
/// A calm run has at most one crash in this time.
const CALM_CRASH_PERIOD_S: f64 = 60.0;

/// One sample of the summed power, compared with the expected power.
pub(super) struct Deviation {
    pub time_s: f64,
    /// The time until the next sample.
    duration_s: f64,
    pub power_w: f64,
    pub expected_w: f64,
    pub tolerance_w: f64,
    /// The tolerance of the larger of the previous and the current expected power.
    response_tolerance_w: f64,
    /// The expected power before the last setpoint change.
    pub previous_w: f64,
    /// The end of that change's settling time.
    pub settling_end_s: f64,
}

impl Deviation {
    pub fn get_error_w(&self) -> f64 {
        self.power_w - self.expected_w
    }

    pub fn is_settling(&self) -> bool {
        // The margin absorbs the rounding of times.
        self.time_s < self.settling_end_s - 1e-6
    }

    pub fn get_end_s(&self) -> f64 {
        self.time_s + self.duration_s
    }

    pub fn is_within_response_tolerance(&self) -> bool {
        self.get_error_w().abs() <= self.response_tolerance_w
    }

    fn is_outside(&self) -> bool {
        self.get_error_w().abs() > self.tolerance_w
    }

    fn to_power_error(&self) -> PowerError {
        let base_w = (self.response_tolerance_w / RELATIVE_TOLERANCE).max(1.0);
        PowerError {
            time_s: self.time_s,
            error_kw: self.get_error_w() / 1e3,
            percent: 100.0 * self.get_error_w().abs() / base_w,
        }
    }
}

/// The settling time of a setpoint change for which the ramp limits need less.
fn get_min_settling_time_s(run: &Run) -> f64 {
    let slowness = if run.has_field_inverters {
        1.0
    } else {
        run.scenario
            .settings
            .compute_link_slowness()
            .clamp(0.0, 1.0)
    };
    SETTLING_TIME_S + slowness * (SLOW_SETTLING_TIME_S - SETTLING_TIME_S)
}

/// Returns one deviation per sample of the summed power.
pub(super) fn list_deviations(run: &Run) -> Vec<Deviation> {
    let min_settling_time_s = get_min_settling_time_s(run);
    let mut changes = run.changes.iter().peekable();
    let (mut previous_w, mut settling_end_s) = (0.0_f64, 0.0_f64);
    let mut deviations = Vec::with_capacity(run.power.len());
    for (index, sample) in run.power.iter().enumerate() {
        let time_s = sample.time_s;
        while let Some(change) = changes.next_if(|change| change.time_s <= time_s) {
            let before_s = change.time_s.next_down();
            let previous = (run.expected).clamp_command(before_s, run.get_command_w(before_s));
            previous_w = previous.required_w;
            settling_end_s =
                change.time_s + compute_ramp_time_s(run, change.time_s, min_settling_time_s);
        }
        let next_s = (run.power.get(index + 1)).map_or(run.duration_s, |next| next.time_s);
        let expected_w = get_expected_w(run, sample);
        let larger_w = expected_w.abs().max(previous_w.abs());
        deviations.push(Deviation {
            time_s,
            duration_s: next_s - time_s,
            power_w: sample.total_power_w,
            expected_w,
            tolerance_w: run.tolerance.compute_w(time_s, expected_w),
            response_tolerance_w: run.tolerance.compute_w(time_s, larger_w),
            previous_w,
            settling_end_s,
        });
    }
    deviations
}

pub(super) fn measure_tracking(run: &Run, deviations: &[Deviation]) -> TrackingFigures {
    let judged = deviations.iter().filter(|sample| !sample.is_settling());
    let figures = TrackingFigures {
        setpoints: measure_setpoints(run, deviations),
        fault_events: measure_fault_events(run, deviations),
        judged_time_s: judged.clone().map(|sample| sample.duration_s).sum(),
        judged_outside_time_s: sum_outside_time_s(judged),
        ..TrackingFigures::default()
    };
    figures.add_distributions(is_calm(run))
}

fn sum_outside_time_s<'a>(samples: impl Iterator<Item = &'a Deviation>) -> f64 {
    (samples.filter(|sample| sample.is_outside())).fold(0.0, |sum, sample| sum + sample.duration_s)
}

fn find_worst_settled_error(samples: &[Deviation]) -> Option<PowerError> {
    let settled = samples.iter().filter(|sample| !sample.is_settling());
    find_worst_error(settled.map(Deviation::to_power_error))
}

fn is_crash(fault: &Fault) -> bool {
    fault.action == FaultAction::Kill && fault.nodes.len() == 1
}

fn is_calm(run: &Run) -> bool {
    let faults = &run.traces.faults;
    faults.len() as f64 <= (run.duration_s / CALM_CRASH_PERIOD_S).ceil()
        && (faults.iter()).all(|fault| is_crash(fault) && !fault.nodes[0].is_gateway())
}

/// Goes through the changes in reverse, because an unfinished response continues with the next one.
fn measure_setpoints(run: &Run, deviations: &[Deviation]) -> Vec<SetpointFigures> {
    let mut rows = Vec::new();
    let mut end_s = run.duration_s;
    // When the next response finishes, and its time outside.
    let (mut finish_s, mut outside_time_s) = (run.duration_s, 0.0);
    for change in run.changes.iter().rev() {
        let (start_s, command_w) = (change.time_s, change.power.0 as f64);
        let is_last = end_s == run.duration_s;
        let samples = slice_by_time(deviations, start_s, end_s.next_down(), |row| row.time_s);
        let unsettled_index =
            (samples.iter()).rposition(|sample| !sample.is_within_response_tolerance());
        let settled_s = match unsettled_index {
            None => samples.first().map(|_| start_s),
            Some(index) => samples.get(index + 1).map(|sample| sample.time_s),
        };
        if let Some(settled_s) = settled_s {
            (finish_s, outside_time_s) = (settled_s, 0.0);
        }
        outside_time_s += sum_outside_time_s(samples.iter());
        // The first sample stands for the time since the change, and the last one only until the next.
        if let Some(first) = samples.first().filter(|sample| sample.is_outside()) {
            outside_time_s += first.time_s - start_s;
        }
        if let Some(last) = samples.last().filter(|sample| sample.is_outside()) {
            outside_time_s -= last.time_s + last.duration_s - end_s;
        }
        let is_cut_short = is_last && settled_s.is_none() && end_s - start_s < TRANSIENT_S;
        if !is_cut_short && command_w != run.get_command_w(start_s.next_down()) {
            rows.push(SetpointFigures {
                time_s: start_s,
                command_w,
                is_finished: settled_s.is_some(),
                response_time_s: finish_s - start_s,
                outside_time_s,
                worst_error: find_worst_settled_error(samples),
            });
        }
        end_s = start_s;
    }
    rows.reverse();
    rows
}

/// The samples that belong to the fault event at `event_s`: those until the next event, but of at
/// least 5 s and at most 10 s, and then all until power is within tolerance.
fn get_fault_window<'a>(run: &Run, deviations: &'a [Deviation], event_s: f64) -> &'a [Deviation] {
    let next_index = run.fault_times.partition_point(|time_s| *time_s <= event_s);
    let next_s = run.fault_times.get(next_index).unwrap_or(&f64::INFINITY);
    let end_s = next_s.clamp(event_s + MIN_FAULT_WINDOW_S, event_s + DISPATCH_DEADLINE_S);
    let later = &deviations[deviations.partition_point(|sample| sample.time_s < event_s)..];
    let count = later.partition_point(|sample| sample.time_s < end_s);
    let continuation = (later[count.saturating_sub(1)..].iter())
        .take_while(|sample| sample.is_outside())
        .skip(1);
    &later[..count + continuation.count()]
}

fn measure_fault_events(run: &Run, deviations: &[Deviation]) -> Vec<FaultEventFigures> {
    let mut rows = Vec::new();
    for (time_s, edge, fault) in run.list_fault_events() {
        let samples = get_fault_window(run, deviations, time_s);
        let kind = if !is_crash(fault) {
            fault.action.to_string()
        } else if fault.nodes[0].is_gateway() {
            "gateway crash".to_owned()
        } else {
            "site crash".to_owned()
        };
        rows.push(FaultEventFigures {
            time_s,
            event: format!("{kind} {edge}"),
            node_count: fault.nodes.len(),
            outside_time_s: sum_outside_time_s(samples.iter().filter(|row| !row.is_settling())),
            worst_error: find_worst_settled_error(samples),
        });
    }
    rows.sort_by(|left, right| left.time_s.total_cmp(&right.time_s));
    rows
}
