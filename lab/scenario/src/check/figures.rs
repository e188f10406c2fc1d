//! The figures of a run, as `report.json` holds them and as a terminal shows them.

use super::{TrackingFigures, Verdict};
use serde::Serialize;
use std::collections::BTreeMap;

/// Percentiles use the nearest rank.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Distribution {
    pub count: usize,
    pub mean: f64,
    pub p50: f64,
    pub p90: f64,
    pub p99: f64,
    pub max: f64,
}

impl Distribution {
    /// `None` if there are no values.
    pub fn new(mut values: Vec<f64>) -> Option<Self> {
        values.sort_unstable_by(f64::total_cmp);
        let (count, max) = (values.len(), *values.last()?);
        let get_percentile = |percent: usize| values[(count * percent).div_ceil(100) - 1];
        Some(Self {
            count,
            mean: values.iter().sum::<f64>() / count as f64,
            p50: get_percentile(50),
            p90: get_percentile(90),
            p99: get_percentile(99),
            max,
        })
    }

    pub fn format_with_unit(&self, unit: &str) -> String {
        let Self {
            count,
            p50,
            p90,
            p99,
            max,
            ..
        } = self;
        format!("p50 {p50:.3}, p90 {p90:.3}, p99 {p99:.3}, max {max:.3} {unit} (n = {count})")
    }
}

/// A period in which the connected sites started outside the band.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct BalancePhase {
    pub start_s: f64,
    pub initial_spread_points: f64,
    /// `None` if the membership changed or the run ended first.
    pub balance_time_s: Option<f64>,
    /// The central dispatcher's time, or `None` if it exceeds the observed time by more than 10%.
    pub reference_time_s: Option<f64>,
    /// Under a large command, its time if it knows only the offset levels. That sets the deadline.
    pub offset_reference_time_s: Option<f64>,
}

/// Of the clearings that no fault disturbed.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct ClearingFigures {
    /// The links with a saved record between their ends.
    pub matched_percent: f64,
    pub record_rms_wh: f64,
    pub max_record_wh: f64,
    pub max_pool_record_wh: f64,
}

/// `None` means that the traces do not show the figure.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Figures {
    #[serde(flatten)]
    pub tracking: TrackingFigures,
    /// How far power passes a new command, as a share of the larger of it and the previous one.
    pub overshoot_percent: Option<Distribution>,
    /// How far power exceeds a constant command after a fault event.
    pub over_delivery_percent: Option<Distribution>,
    /// `power_tolerance` without its allowances for slow meshes and for field inverters that balance, if any applied.
    pub strict_tolerance_verdict: Option<Verdict>,
    /// Of all starts and ends of faults.
    pub recovery_time_s: Option<Distribution>,
    /// Keys are such as `kill start` and `partition end`.
    pub recovery_time_s_by_event: BTreeMap<String, Distribution>,
    /// Distance from the expected power, from 1.5 s after a setpoint and 10 s after a fault.
    pub dispatch_error_kw: Option<Distribution>,
    pub precision_score: Option<f64>,
    pub balance_phases: Vec<BalancePhase>,
    /// Largest distance of a connected site from the mean, in the last battery rows.
    pub final_spread_points: Option<f64>,
    /// The share of the sites' time in which they used the mean from ratio consensus.
    pub ratio_mean_percent: Option<f64>,
    /// With `diffuse`, the share of the time in which the summed offer curve came from it.
    pub ratio_curve_percent: Option<f64>,
    /// From the end of an interval until a site that stayed connected had saved it.
    pub save_time_s: Option<Distribution>,
    pub saved_copy_count: usize,
    pub pending_copy_count: usize,
    pub clearings: Option<ClearingFigures>,
    /// The lengths of the periods in which the runner found a host stalled.
    pub recorded_stall_s: Option<Distribution>,
    /// The share of the run in which a recorded stall of a host or a core excuses an error of the power.
    pub stall_excused_percent: Option<f64>,
    /// The rules that would fail without that excuse.
    pub stall_excused_rules: Vec<&'static str>,
    pub startup_s: Option<f64>,
    pub site_cpu_percent: Option<Distribution>,
    pub site_pss_mib: Option<Distribution>,
    pub site_sent_kb_per_s: Option<Distribution>,
    /// Copied from `run.json`.
    pub other: BTreeMap<String, f64>,
}

impl Figures {
    /// A label and a formatted value for each figure that the traces show.
    pub fn format_rows(&self) -> Vec<(String, String)> {
        let mut rows = self.tracking.format_rows();
        let mut add_row = |label: &str, value: Option<String>| {
            rows.extend(value.map(|value| (label.to_owned(), value)))
        };
        let format = |distribution: Option<Distribution>, unit: &str| {
            distribution.map(|distribution| distribution.format_with_unit(unit))
        };
        add_row("Overshoot", format(self.overshoot_percent, "%"));
        add_row(
            "Over-delivery after a fault",
            format(self.over_delivery_percent, "%"),
        );
        add_row(
            "P1 without allowances",
            (self.strict_tolerance_verdict).map(|verdict| verdict.to_string()),
        );
        for (event, distribution) in &self.recovery_time_s_by_event {
            add_row(
                &format!("Recovery time, {event}"),
                format(Some(*distribution), "s"),
            );
        }
        add_row("Dispatch error", format(self.dispatch_error_kw, "kW"));
        add_row(
            "Precision score",
            self.precision_score.map(|score| format!("{score:.4}")),
        );
        add_row(
            "Balance time",
            self.balance_phases.first().map(|phase| {
                let format_time = |time_s: Option<f64>| {
                    time_s.map_or("not reached".to_owned(), |time_s| format!("{time_s:.1} s"))
                };
                format!(
                    "{} from {:.2} points (central dispatcher: {})",
                    format_time(phase.balance_time_s),
                    phase.initial_spread_points,
                    format_time(phase.reference_time_s)
                )
            }),
        );
        add_row(
            "Mean by ratio consensus",
            (self.ratio_mean_percent).map(|percent| format!("{percent:.1}% of the time")),
        );
        add_row(
            "Curves by ratio consensus",
            (self.ratio_curve_percent).map(|percent| format!("{percent:.1}% of the time")),
        );
        add_row(
            "Final charge spread",
            self.final_spread_points
                .map(|points| format!("{points:.2} points")),
        );
        add_row(
            "Record copies",
            (self.saved_copy_count + self.pending_copy_count > 0).then(|| {
                format!(
                    "{} saved, {} pending",
                    self.saved_copy_count, self.pending_copy_count
                )
            }),
        );
        add_row(
            "Records without faults",
            self.clearings.map(|clearings| {
                format!(
                    "{:.2}% of links, RMS {:.1} kWh, max {:.1} kWh; with the pool max {:.2} kWh",
                    clearings.matched_percent,
                    clearings.record_rms_wh / 1e3,
                    clearings.max_record_wh / 1e3,
                    clearings.max_pool_record_wh / 1e3
                )
            }),
        );
        add_row("Recorded stalls", format(self.recorded_stall_s, "s"));
        add_row(
            "Time that stalls excuse",
            (self.stall_excused_percent).map(|percent| format!("{percent:.0}% of the run")),
        );
        add_row(
            "Rules that need that excuse",
            Some(self.stall_excused_rules.join(", ")).filter(|names| !names.is_empty()),
        );
        add_row("Save time", format(self.save_time_s, "s"));
        add_row(
            "Start-up time",
            self.startup_s.map(|time_s| format!("{time_s:.1} s")),
        );
        add_row("CPU per site", format(self.site_cpu_percent, "% of a core"));
        add_row("Memory per site (PSS)", format(self.site_pss_mib, "MiB"));
        add_row(
            "Traffic sent per site",
            format(self.site_sent_kb_per_s, "kB/s"),
        );
        for (name, value) in &self.other {
            add_row(name, Some(nexbridge_tables::table::format_number(*value)));
        }
        rows
    }
}
