//! Converts a peer's battery writes to traces, and summarizes them.

use nexbridge_battery_simulator::{BatteryBank, BatteryModel};
use nexbridge_scenario::traces::PowerRow;
use nexbridge_scenario::{Scenario, SetpointRow, Traces, Verdict, check_promises};
use nexbridge_types::{Instant, NodeId, Power};
use std::collections::BTreeMap;
use std::time::Duration;

/// The peers write about once a second.
pub(crate) const REVERT_TIMEOUT: Duration = Duration::from_secs(2);

/// One write of a power setpoint to a battery.
#[derive(Clone, Copy)]
pub(crate) struct BatteryWrite {
    pub time: Instant,
    pub site_index: usize,
    pub power: Power,
}

/// Applies `writes` to the scenario's battery models. `origin` is time 0 of the traces.
pub(crate) fn build_traces(
    scenario: &Scenario,
    origin: Instant,
    mut writes: Vec<BatteryWrite>,
    setpoints: Vec<SetpointRow>,
) -> Traces {
    let sites = &scenario.sites;
    let models = sites
        .iter()
        .map(|site| BatteryModel::new(site.into()).with_revert_timeout(REVERT_TIMEOUT));
    let mut bank = BatteryBank::new(models.collect());
    bank.start_sampling(origin);
    writes.sort_by_key(|write| write.time);
    let mut writes = writes.into_iter().peekable();
    let mut traces = Traces {
        setpoints,
        faults: scenario.faults.clone(),
        // The checker expects the command from the sites that a majority of the gateways reach.
        gateway_links: (0..scenario.settings.gateway_count)
            .map(NodeId::from_gateway_index)
            .flat_map(|gateway_id| sites.iter().map(move |site| (gateway_id, site.id)))
            .collect(),
        ..Traces::default()
    };
    for second in 0..=scenario.settings.duration_s.ceil() as u64 {
        let now = origin + Duration::from_secs(second);
        while let Some(write) = writes.next_if(|write| write.time <= now) {
            bank.set_power(write.site_index, write.time, write.power);
        }
        let samples = bank.drain_power_samples(now);
        traces.power.extend(samples.iter().map(|sample| PowerRow {
            time_s: (sample.time - origin).as_millis() as f64 / 1e3,
            total_power_w: sample.total_power.0 as f64,
            gross_power_w: Some(sample.gross_power.0 as f64),
        }));
        let rows = bank.advance_all(now).iter().zip(sites);
        (traces.batteries)
            .extend(rows.map(|(model, site)| model.to_trace_row(site.id, second as f64)));
    }
    traces
}

/// Returns the checker's verdicts on dispatch and balance, its figures, and last the p99 response time.
pub fn format_summary(scenario: &Scenario, traces: &Traces) -> String {
    let report = check_promises(scenario, traces);
    // The peers do not report status, settle, restart or mask.
    let rules = (report.promises.iter())
        .filter(|promise| ["P1", "P2"].contains(&promise.id))
        .flat_map(|promise| &promise.rules)
        .filter(|rule| rule.name != "truthful_status" && rule.verdict != Verdict::NotApplicable)
        .map(|rule| {
            (
                rule.name.to_owned(),
                format!("{} {}", rule.verdict, rule.reason),
            )
        });
    // Both promises list the rule for complete traces.
    let rules: BTreeMap<_, _> = rules.collect();
    let p99_row = (report.figures.tracking.response_time_s).map(|times| {
        (
            "p99 response time".to_owned(),
            format!("{:.3} s", times.p99),
        )
    });
    let rows = rules
        .into_iter()
        .chain(report.figures.format_rows())
        .chain(p99_row);
    let lines: Vec<_> = rows
        .map(|(label, value)| format!("{label:<40} {value}"))
        .collect();
    lines.join("\n")
}
