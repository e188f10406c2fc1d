//! Verdicts and figures, as `report.json` holds them and as a terminal shows them.

use serde::Serialize;
use std::collections::BTreeMap;
use std::fmt;

const MAX_EXAMPLE_COUNT: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, strum::Display)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum Verdict {
    Pass,
    Fail,
    /// The run contains no case to which the rule applies.
    NotApplicable,
}

/// One testable statement of a promise. It passes only after at least one successful check.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Rule {
    pub name: &'static str,
    pub verdict: Verdict,
    /// The first violation, or why the rule does not apply. Empty for a pass.
    pub reason: String,
    pub check_count: u64,
    pub violation_count: u64,
    /// The first five violations.
    pub violations: Vec<String>,
    /// The start and end of each period with violations, for the rules that check power, charge or status.
    pub failing_periods_s: Vec<(f64, f64)>,
}

impl Rule {
    pub(super) fn new(name: &'static str, not_applicable_reason: &str) -> Self {
        Self {
            name,
            verdict: Verdict::NotApplicable,
            reason: not_applicable_reason.to_owned(),
            check_count: 0,
            violation_count: 0,
            violations: Vec::new(),
            failing_periods_s: Vec::new(),
        }
    }

    /// Like `expect`, for a condition that concerns the time from `start_s` to `end_s`.
    pub(super) fn expect_during(
        &mut self,
        (start_s, end_s): (f64, f64),
        condition: bool,
        describe_violation: impl FnOnce() -> String,
    ) {
        const MAX_MERGED_GAP_S: f64 = 1.5;
        self.expect(condition, describe_violation);
        match self.failing_periods_s.last_mut() {
            _ if condition => {}
            Some(last) if (last.0..=last.1 + MAX_MERGED_GAP_S).contains(&start_s) => {
                last.1 = last.1.max(end_s)
            }
            _ => self.failing_periods_s.push((start_s, end_s)),
        }
    }

    pub(super) fn expect(&mut self, condition: bool, describe_violation: impl FnOnce() -> String) {
        self.check_count += 1;
        if !condition {
            self.violation_count += 1;
            self.verdict = Verdict::Fail;
            if self.violations.len() < MAX_EXAMPLE_COUNT {
                self.violations.push(describe_violation());
                self.reason.clone_from(&self.violations[0]);
            }
        } else if self.verdict == Verdict::NotApplicable {
            self.verdict = Verdict::Pass;
            self.reason.clear();
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Promise {
    pub id: &'static str,
    pub name: &'static str,
    pub verdict: Verdict,
    /// The reason of the rule that determines the verdict. Empty for a pass.
    pub reason: String,
    pub rules: Vec<Rule>,
}

impl Promise {
    /// Passes if no rule fails and one of the first `primary_rule_count` rules passes.
    pub(super) fn new(
        id: &'static str,
        name: &'static str,
        rules: Vec<Rule>,
        primary_rule_count: usize,
    ) -> Self {
        let failed = rules.iter().find(|rule| rule.verdict == Verdict::Fail);
        let passed = rules[..primary_rule_count]
            .iter()
            .find(|rule| rule.verdict == Verdict::Pass);
        let Rule {
            verdict, reason, ..
        } = failed.or(passed).unwrap_or(&rules[0]).clone();
        Self {
            id,
            name,
            verdict,
            reason,
            rules,
        }
    }
}

/// Percentiles use the nearest rank.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Distribution {
    pub count: usize,
    pub mean: f64,
    pub p50: f64,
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
            p99: get_percentile(99),
            max,
        })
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
    /// Of the setpoint changes that no recovery overlaps.
    pub response_time_s: Option<Distribution>,
    pub overlapped_response_time_s: Option<Distribution>,
    /// Responses that the next setpoint interrupted. Each counts with the time that it had.
    pub unfinished_response_count: usize,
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
    /// After the first minute, the share of the sites that used the mean from ratio consensus.
    pub ratio_mean_percent: Option<f64>,
    /// From the end of an interval until a site that stayed connected had saved it.
    pub save_time_s: Option<Distribution>,
    pub saved_copy_count: usize,
    pub pending_copy_count: usize,
    pub clearings: Option<ClearingFigures>,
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
        let mut rows = Vec::new();
        let mut add_row = |label: &str, value: Option<String>| {
            rows.extend(value.map(|value| (label.to_owned(), value)))
        };
        let format = |distribution: Option<Distribution>, unit: &str| {
            distribution.map(
                |Distribution {
                     count,
                     p50,
                     p99,
                     max,
                     ..
                 }| {
                    format!("p50 {p50:.3}, p99 {p99:.3}, max {max:.3} {unit} (n = {count})")
                },
            )
        };
        add_row("Response time", format(self.response_time_s, "s"));
        add_row(
            "Response time during a recovery",
            format(self.overlapped_response_time_s, "s"),
        );
        add_row("Overshoot", format(self.overshoot_percent, "%"));
        add_row(
            "Over-delivery after a fault",
            format(self.over_delivery_percent, "%"),
        );
        add_row(
            "P1 without allowances",
            (self.strict_tolerance_verdict).map(|verdict| verdict.to_string()),
        );
        let unfinished_count = self.unfinished_response_count;
        add_row(
            "Unfinished responses",
            (unfinished_count > 0).then(|| unfinished_count.to_string()),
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

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Report {
    pub site_count: usize,
    pub duration_s: f64,
    pub promises: Vec<Promise>,
    pub figures: Figures,
}

impl Report {
    pub fn has_failure(&self) -> bool {
        self.promises
            .iter()
            .any(|promise| promise.verdict == Verdict::Fail)
    }

    pub fn find_rule(&self, name: &str) -> Option<&Rule> {
        self.promises
            .iter()
            .flat_map(|promise| &promise.rules)
            .find(|rule| rule.name == name)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for Promise {
            id,
            name,
            verdict,
            reason,
            rules,
        } in &self.promises
        {
            write!(formatter, "{id} {name:<11} {verdict}")?;
            if *verdict == Verdict::NotApplicable {
                write!(formatter, ": {reason}")?;
            }
            writeln!(formatter)?;
            for rule in rules.iter().filter(|rule| rule.verdict == Verdict::Fail) {
                let Rule {
                    name,
                    violation_count,
                    check_count,
                    reason,
                    ..
                } = rule;
                writeln!(
                    formatter,
                    "   {name} ({violation_count} of {check_count} checks): {reason}"
                )?;
            }
        }
        for (label, value) in self.figures.format_rows() {
            write!(formatter, "\n{label:<34} {value}")?;
        }
        Ok(())
    }
}
