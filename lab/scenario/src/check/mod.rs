//! One checker per promise. They read traces only, and share no code with the protocol.

mod balance;
mod baseline;
mod circulation;
mod conditions;
mod dispatch;
mod envelopes;
mod expected;
mod fault_cost;
mod figures;
mod group;
mod lies;
mod log_outages;
mod losses;
mod ramp;
mod reference;
mod report;
mod response;
mod run;
mod samples;
mod settlement;
mod stalls;
mod status;
mod swing;
mod throughput;
mod timing;
mod tolerance;
mod topology;
mod tracking;
mod zones;

pub use fault_cost::FAULT_COST_RULES;
pub use figures::{BalancePhase, ClearingFigures, Distribution, Figures};
pub use reference::CentralDispatcher;
pub use report::{Promise, Report, Rule, Verdict};
pub use topology::are_relinks_neutral;
pub use tracking::{FaultEventFigures, PowerError, SetpointFigures, TrackingFigures};

pub(crate) use balance::BAND_POINTS;
pub(crate) use run::Run;

use crate::traces::ResourceRow;
use crate::{Scenario, Traces};
use stalls::Stalls;

/// P1: power is within tolerance this long after a setpoint or a fault.
const DISPATCH_DEADLINE_S: f64 = 10.0;

/// Evaluates every promise. Does no I/O.
pub fn check_promises(scenario: &Scenario, traces: &Traces) -> Report {
    check_run(&Run::new(scenario, traces))
}

pub(crate) fn check_run(run: &Run) -> Report {
    let mut figures = summarize_resources(run.traces);
    let excursions = timing::find_excursions(run, &run.tolerance);
    let deviations = response::list_deviations(run);
    figures.tracking = response::measure_tracking(run, &deviations);
    timing::measure_timing(run, &excursions, &mut figures);
    swing::measure_overshoots(run, &mut figures);
    let stalls = Stalls::new(run.traces);
    figures.stall_excused_percent = stalls.compute_excused_percent(run.duration_s);
    let mut tolerance_rule = stalls.check_rule(&mut figures, |stalls| {
        dispatch::check_tolerance(run, &excursions, stalls)
    });
    if let Some(tolerance) = run.tolerance.remove_balancing_floor() {
        let excursions = timing::find_excursions(run, &tolerance);
        figures.strict_tolerance_verdict =
            Some(dispatch::check_tolerance(run, &excursions, &stalls).verdict);
    }
    if run.is_degraded {
        figures.stall_excused_rules.clear();
        (figures.strict_tolerance_verdict).get_or_insert(tolerance_rule.verdict);
        tolerance_rule = Rule::new(
            "power_tolerance",
            "the links are slower than mobile ones or the mesh fails `fleet check`, so the fleet may be late",
        );
    }
    let mut dispatch_rules = vec![
        tolerance_rule,
        run.check_evidence(),
        stalls.check_rule(&mut figures, |stalls| swing::check_swings(run, stalls)),
        dispatch::check_islands(run),
        dispatch::check_limits(run),
        circulation::check_circulation(run, &mut figures),
        zones::check_zones(run, &mut figures),
        stalls.check_rule(&mut figures, |stalls| status::check_status(run, stalls)),
        lies::check_accusations(run),
    ];
    dispatch_rules.extend(fault_cost::check_fault_cost(run, &deviations));
    dispatch_rules.extend(baseline::check_baseline(run, &deviations, &mut figures));
    let primary_rule_count = 1 + usize::from(run.is_degraded);
    let mut dispatch_promise = Promise::new("P1", "Dispatch", dispatch_rules, primary_rule_count);
    stalls::revoke_excused_passes(&mut dispatch_promise, &figures);
    let mut balance_rules = balance::check_balance(run, &mut figures);
    balance_rules.push(run.check_evidence());
    let (settlement_rules, mut restart_rules) = settlement::check_settlement(run, &mut figures);
    restart_rules.extend([check_mass(run.traces), check_exits(run.traces)]);
    let privacy_rule = Rule::new(
        "estimator_error",
        "it needs a day of traffic; run `nexbridge privacy audit`",
    );
    Report {
        site_count: run.scenario.sites.len(),
        duration_s: run.scenario.settings.duration_s,
        promises: vec![
            dispatch_promise,
            Promise::new("P2", "Balance", balance_rules, 1),
            Promise::new("P3", "Settlement", settlement_rules, 1),
            Promise::new("P4", "Restart", restart_rules, 3),
            Promise::new("P5", "Privacy", vec![privacy_rule], 1),
        ],
        figures,
    }
}

fn check_mass(traces: &Traces) -> Rule {
    let mut rule = Rule::new(
        "mass_conservation",
        "only the simulator audits epoch results",
    );
    let wrong_count = traces.figures.wrong_result_count.unwrap_or(0);
    let audited_count = traces.figures.audited_result_count.unwrap_or(0);
    if audited_count + wrong_count > 0 {
        rule.expect(wrong_count == 0, || {
            format!(
                "{wrong_count} of {audited_count} epoch results differ from the sum of their inputs"
            )
        });
    }
    rule
}

fn check_exits(traces: &Traces) -> Rule {
    let mut rule = Rule::new("no_unexpected_exit", "the run did not count process exits");
    if let Some(exit_count) = traces.figures.unexpected_exit_count {
        rule.expect(exit_count == 0, || {
            format!("{exit_count} processes exited without an injected fault")
        });
    }
    rule
}

fn summarize_resources(traces: &Traces) -> Figures {
    let summarize = |get_value: fn(&ResourceRow) -> Option<f64>| {
        Distribution::new(traces.resources.iter().filter_map(get_value).collect())
    };
    Figures {
        recorded_stall_s: Distribution::new(
            traces
                .stalls
                .iter()
                .filter_map(|stall| stall.duration_s)
                .collect(),
        ),
        startup_s: traces.figures.startup_s,
        site_cpu_percent: summarize(|row| row.cpu_percent),
        site_pss_mib: summarize(|row| row.pss_bytes.map(|bytes| bytes / f64::from(1 << 20))),
        site_sent_kb_per_s: summarize(|row| row.sent_bytes_per_s.map(|bytes| bytes / 1e3)),
        other: traces.figures.other.clone(),
        ..Figures::default()
    }
}
