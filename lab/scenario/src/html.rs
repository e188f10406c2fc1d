//! `report.json` and the self-contained `report.html`.

use crate::check::{BAND_POINTS, Report, Run, check_run};
use crate::{Fault, Scenario, Traces};
use maud::{DOCTYPE, Markup, PreEscaped, html};
use nexbridge_tables::error::{FileError, WithPath};
use std::fs;
use std::path::Path;

const WIDTH: f64 = 1000.0;
const HEIGHT: f64 = 260.0;
const LEFT_MARGIN: f64 = 60.0;
const RIGHT_MARGIN: f64 = 20.0;
const VERTICAL_MARGIN: f64 = 24.0;
/// A longer series is reduced to the extremes of this many consecutive chunks.
const MAX_CHUNK_COUNT: usize = 2000;
const MAX_LISTED_FAULT_COUNT: usize = 100;
const MAX_NODE_LIST_LENGTH: usize = 200;

/// Checks the promises, and writes `report.json` and `report.html` to `output_directory`.
pub fn write_report(
    scenario: &Scenario,
    traces: &Traces,
    output_directory: &Path,
) -> Result<Report, FileError> {
    let run = Run::new(scenario, traces);
    let report = check_run(&run);
    let path = output_directory.join("report.json");
    fs::write(&path, serde_json::to_vec_pretty(&report).with_path(&path)?).with_path(&path)?;
    let path = output_directory.join("report.html");
    fs::write(&path, render_page(&run, &report).into_string()).with_path(&path)?;
    Ok(report)
}

fn render_page(run: &Run, report: &Report) -> Markup {
    let settings = &run.scenario.settings;
    let faults = &run.traces.faults;
    html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { "Nexbridge scenario report" }
                style { (PreEscaped(include_str!("report.css"))) }
            }
            body {
                h1 { "Nexbridge scenario report" }
                p {
                    (report.site_count) " sites, " (report.duration_s) " s, " (settings.loss_percent) "% loss, "
                    (settings.round_trip_ms) " ms round trips, " (faults.len()) " faults"
                }
                div.verdicts {
                    @for promise in &report.promises {
                        div.(promise.verdict) { (promise.id) " " (promise.name) strong { (promise.verdict) } }
                    }
                }
                (render_power_plot(run, report))
                (render_charge_plot(run, report))
                h2 { "Figures" }
                table { @for (label, value) in report.figures.format_rows() { tr { th { (label) } td { (value) } } } }
                h2 { "Rules" }
                table.rules {
                    tr { th { "Promise" } th { "Rule" } th { "Verdict" } th { "Checks" } th { "Reason" } }
                    @for promise in &report.promises {
                        @for rule in &promise.rules {
                            tr {
                                td { (promise.id) } td { (rule.name) } td.(rule.verdict) { (rule.verdict) } td { (rule.check_count) }
                                td { (rule.reason) @for violation in rule.violations.iter().skip(1) { br; (violation) } }
                            }
                        }
                    }
                }
                @if !faults.is_empty() {
                    h2 { "Faults" @if faults.len() > MAX_LISTED_FAULT_COUNT { " (the first " (MAX_LISTED_FAULT_COUNT) ")" } }
                    table {
                        tr { th { "Start (s)" } th { "End (s)" } th { "Action" } th { "Nodes" } th { "Value" } }
                        @for fault in faults.iter().take(MAX_LISTED_FAULT_COUNT) {
                            tr {
                                td { (format!("{:.2}", fault.time_s)) } td { (format!("{:.2}", fault.get_end_s().min(run.duration_s))) }
                                td { (fault.action) } td { (describe_nodes(fault)) } td { @if let Some(value) = fault.value { (value) } }
                            }
                        }
                    }
                }
            }
        }
    }
}

/// `faults.csv` has the rest of a long list.
fn describe_nodes(fault: &Fault) -> String {
    let list = fault.format_nodes();
    match list
        .get(..MAX_NODE_LIST_LENGTH)
        .and_then(|start| start.rsplit_once(' '))
    {
        Some((start, _)) => format!("{start} … ({} nodes)", fault.nodes.len()),
        None => list,
    }
}

/// A label, a CSS class, and pairs of time and value.
struct Series(&'static str, &'static str, Vec<(f64, f64)>);

/// A period in which a rule is violated.
struct Failure {
    start_s: f64,
    end_s: f64,
    label: String,
}

fn list_failures(report: &Report, promise_id: &str) -> Vec<Failure> {
    let promises = report
        .promises
        .iter()
        .filter(|promise| promise.id == promise_id);
    let failures = promises
        .flat_map(|promise| &promise.rules)
        .flat_map(|rule| {
            rule.failing_periods_s
                .iter()
                .map(|&(start_s, end_s)| Failure {
                    start_s,
                    end_s,
                    label: format!(
                        "{promise_id} {} fails from {start_s:.2} s to {end_s:.2} s",
                        rule.name
                    ),
                })
        });
    failures.take(MAX_CHUNK_COUNT).collect()
}

fn render_power_plot(run: &Run, report: &Report) -> Markup {
    let sample_mw = |get_power_w: &dyn Fn(f64, f64) -> f64| {
        reduce_points(run.power, |sample| {
            (
                sample.time_s,
                get_power_w(sample.time_s, sample.total_power_w) / 1e6,
            )
        })
    };
    let expected = sample_mw(&|time_s, power_w| {
        run.expected
            .clamp_command(time_s, run.get_command_w(time_s))
            .get_nearest_w(power_w)
    });
    let series = [
        Series(
            "command",
            "reference",
            sample_mw(&|time_s, _| run.get_command_w(time_s)),
        ),
        Series("expected", "secondary", expected),
        Series("delivered", "primary", sample_mw(&|_, power_w| power_w)),
    ];
    render_plot(
        run,
        "Command and delivery (MW, positive is discharge)",
        &series,
        &list_failures(report, "P1"),
    )
}

fn render_charge_plot(run: &Run, report: &Report) -> Markup {
    let deviations: Vec<_> = run
        .snapshots
        .iter()
        .filter_map(|snapshot| Some((snapshot.time_s, run.measure_connected_charge(snapshot)?)))
        .collect();
    let build_line = |points| vec![(0.0, points), (run.duration_s, points)];
    let series = [
        Series("band", "reference", build_line(BAND_POINTS)),
        Series("", "reference", build_line(-BAND_POINTS)),
        Series(
            "highest",
            "primary",
            reduce_points(&deviations, |(time_s, (_, highest))| (*time_s, *highest)),
        ),
        Series(
            "lowest",
            "secondary",
            reduce_points(&deviations, |(time_s, (lowest, _))| (*time_s, *lowest)),
        ),
    ];
    render_plot(
        run,
        "Charge of the connected sites (points from their mean)",
        &series,
        &list_failures(report, "P2"),
    )
}

fn reduce_points<T>(items: &[T], get_point: impl Fn(&T) -> (f64, f64)) -> Vec<(f64, f64)> {
    let mut points = Vec::new();
    for chunk in items.chunks(items.len().div_ceil(MAX_CHUNK_COUNT).max(1)) {
        let candidates: Vec<_> = chunk.iter().map(&get_point).collect();
        points.extend(
            candidates
                .iter()
                .min_by(|left, right| left.1.total_cmp(&right.1)),
        );
        points.extend(
            candidates
                .iter()
                .max_by(|left, right| left.1.total_cmp(&right.1)),
        );
    }
    points.retain(|point: &(f64, f64)| point.1.is_finite());
    points.sort_by(|left, right| left.0.total_cmp(&right.0));
    points.dedup();
    points
}

/// Multiples of 1, 2 or 5 times a power of ten, at most 9 of them.
fn list_ticks(lowest: f64, highest: f64) -> impl Iterator<Item = f64> {
    let min_step = (highest - lowest) / 8.0;
    let magnitude = 10_f64.powf(min_step.log10().floor());
    let step = [1.0, 2.0, 5.0]
        .into_iter()
        .map(|factor| factor * magnitude)
        .find(|step| *step >= min_step)
        .unwrap_or(10.0 * magnitude);
    ((lowest / step).ceil() as i64..=(highest / step).floor() as i64)
        .map(move |index| index as f64 * step)
}

fn render_plot(run: &Run, title: &str, series: &[Series], failures: &[Failure]) -> Markup {
    use nexbridge_tables::table::format_number;
    let values = series
        .iter()
        .flat_map(|series| &series.2)
        .map(|(_, value)| 1.08 * value);
    let (lowest, highest) = (
        values.clone().fold(-1e-3, f64::min),
        values.fold(1e-3, f64::max),
    );
    let round = |coordinate: f64| (coordinate * 10.0).round() / 10.0;
    let get_x = |time_s: f64| {
        round(
            LEFT_MARGIN
                + time_s.min(run.duration_s) / run.duration_s
                    * (WIDTH - LEFT_MARGIN - RIGHT_MARGIN),
        )
    };
    let get_y =
        |value: f64| round((highest - value) / (highest - lowest) * (HEIGHT - VERTICAL_MARGIN));
    html! {
        h2 { (title) }
        p.legend {
            @for Series(label, class, _) in series.iter().filter(|series| !series.0.is_empty()) { span.(class) { (label) } }
            @if !run.traces.faults.is_empty() { span.fault { "fault" } }
            @if !failures.is_empty() { span.violation { "broken promise" } }
        }
        svg viewBox={ "0 0 " (WIDTH) " " (HEIGHT) } role="img" aria-label=(title) {
            g.fault {
                @for fault in run.traces.faults.iter().take(MAX_CHUNK_COUNT * 5) {
                    rect x=(get_x(fault.time_s)) width=(round(get_x(fault.get_end_s()) - get_x(fault.time_s)).max(0.1)) height=(get_y(lowest)) {
                        title { (fault.action) " of " (describe_nodes(fault)) }
                    }
                }
            }
            g.violation {
                @for Failure { start_s, end_s, label } in failures {
                    rect x=(get_x(*start_s)) width=(round(get_x(*end_s) - get_x(*start_s)).max(3.0)) height=(get_y(lowest)) { title { (label) } }
                }
            }
            @for value in list_ticks(lowest, highest) {
                line x1=(LEFT_MARGIN) x2=(get_x(run.duration_s)) y1=(get_y(value)) y2=(get_y(value)) {}
                text x=(LEFT_MARGIN - 6.0) y=(get_y(value).max(6.0) + 4.0) text-anchor="end" { (format_number(value)) }
            }
            @for time_s in list_ticks(0.0, run.duration_s) {
                text x=(get_x(time_s)) y=(HEIGHT - 6.0) text-anchor="middle" { (format_number(time_s)) " s" }
            }
            @for Series(_, class, points) in series {
                polyline.(class) points={ @for (time_s, value) in points { (get_x(*time_s)) "," (get_y(*value)) " " } } {}
            }
        }
    }
}
