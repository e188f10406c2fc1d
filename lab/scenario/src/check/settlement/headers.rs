//! The headers against the operator's prices and the fleet's true energy.

use super::meters::BOUNDARY_ERROR_S;
use crate::check::{DISPATCH_DEADLINE_S, Rule, Run};

/// Accepted error of the share index, relative to the energy that the fleet's peak power would move.
const SHARE_INDEX_ERROR: f64 = 0.01;

impl Run<'_> {
    /// Whether any fault is active in the closed interval.
    pub(super) fn has_active_fault(&self, start_s: f64, end_s: f64) -> bool {
        (self.traces.faults.iter())
            .any(|fault| fault.time_s <= end_s && fault.get_end_s() >= start_s)
    }
}

/// Every site has the same header for an interval, and it holds the published price.
pub(super) fn check_headers(run: &Run) -> Rule {
    let mut rule = Rule::new("headers", "there are no headers");
    let headers = &run.traces.ledgers.headers;
    for (index, header) in headers.iter().enumerate() {
        let previous = index.checked_sub(1).map(|index| &headers[index]);
        rule.expect(
            previous.is_none_or(|previous| previous.interval < header.interval),
            || format!("sites hold both {previous:?} and {header:?}"),
        );
        let start_s = run.get_interval_end_s(header.interval) - run.get_interval_length_s();
        if let Some(price) = run.scenario.find_price_micros_per_kwh(start_s) {
            rule.expect(header.price_per_mwh.0 == price.into(), || {
                format!("{header:?} lacks the published price of {price} millionths per kWh")
            });
        }
    }
    rule
}

/// The close cancels the index's error, but without faults it is small, so that the pool is too.
pub(super) fn check_share_index(run: &Run) -> Rule {
    let mut rule = Rule::new("fair_share", "no interval with a header was free of faults");
    let sites = run.scenario.sites.iter();
    let weight_kwh: u64 =
        (sites.map(|site| site.nameplate.capacity.0.unsigned_abs().div_ceil(1_000))).sum();
    for header in &run.traces.ledgers.headers {
        let end_s = run.get_interval_end_s(header.interval);
        let start_s = end_s - run.get_interval_length_s();
        if run.is_degraded
            || end_s > run.duration_s
            || run.has_active_fault(start_s - DISPATCH_DEADLINE_S, end_s + DISPATCH_DEADLINE_S)
        {
            continue;
        }
        let samples = run.get_power(start_s - DISPATCH_DEADLINE_S, end_s).iter();
        let peak_w = samples
            .map(|sample| sample.total_power_w.abs())
            .fold(0.0, f64::max);
        // The gateways sample the power, so each step in it and each boundary costs up to one period.
        let step_count = run.list_commands(start_s, end_s).len() + 1;
        let error_s = SHARE_INDEX_ERROR * (end_s - start_s) + step_count as f64 * BOUNDARY_ERROR_S;
        let tolerance_wh =
            (peak_w * error_s + run.tolerance.compute_w(end_s, 0.0) * (end_s - start_s)) / 3600.0
                + weight_kwh as f64 / 1e3;
        let stated_wh = header.share_wh_per_kwh.to_f64() * weight_kwh as f64;
        let expected_wh = run.integrate_power_wh(start_s, end_s);
        rule.expect((stated_wh - expected_wh).abs() <= tolerance_wh, || {
            format!(
                "the shares of interval {} sum to {stated_wh:.0} Wh, expected {expected_wh:.0} Wh within {tolerance_wh:.0} Wh",
                header.interval
            )
        });
    }
    rule
}
