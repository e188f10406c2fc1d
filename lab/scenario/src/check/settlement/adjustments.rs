//! Each adjustment follows its interval and has that interval's prices. An approved one is filed exactly once.

use crate::FaultAction;
use crate::check::{Rule, Run};
use crate::traces::{AdjustmentCause, AdjustmentRow, HeaderRow, RecordState};
use nexbridge_types::NodeId;
use rustc_hash::FxHashMap;

const MWH_PER_WH: i128 = 1_000;

/// Returns the net discharge of `row` in milliwatt-hours.
pub(super) fn compute_net_mwh(row: &AdjustmentRow) -> i128 {
    i128::from(row.discharged_wh - row.charged_wh) * MWH_PER_WH
}

fn compute_value_picos(row: &AdjustmentRow, header: &HeaderRow) -> i128 {
    let throughput_mwh = i128::from(row.discharged_wh + row.charged_wh) * MWH_PER_WH;
    compute_net_mwh(row) * header.price_per_mwh.0
        + throughput_mwh * header.throughput_price_per_mwh.0
}

/// Whether `site` has saved an interval after `request_s`, and then one that ended after that.
fn has_had_time_to_file(run: &Run, site: NodeId, request_s: f64) -> bool {
    let saves = (run.traces.ledgers.saves.iter())
        .filter(|save| save.record.holder == site && save.record.state == RecordState::Saved);
    let first_save_s = (saves.filter_map(|save| save.time_s))
        .filter(|time_s| *time_s > request_s)
        .fold(f64::INFINITY, f64::min);
    (run.traces.ledgers.records.iter())
        .any(|row| row.holder == site && run.get_interval_end_s(row.interval) > first_save_s)
}

pub(super) fn check_adjustments(run: &Run, is_complete: impl Fn(NodeId) -> bool) -> Rule {
    let mut rule = Rule::new("adjustments", "there are no adjustments");
    let ledgers = &run.traces.ledgers;
    let headers = FxHashMap::from_iter(ledgers.headers.iter().map(|row| (row.interval, row)));
    let get_price =
        |row: &HeaderRow| row.price_per_mwh.0.abs() + row.throughput_price_per_mwh.0.abs();
    let max_price = ledgers.headers.iter().map(get_price).max().unwrap_or(0);
    let mut approved_wh = FxHashMap::<NodeId, Vec<[i64; 2]>>::default();
    for row in &ledgers.adjustments {
        // Each earlier interval has rounded its part by less than a watt-hour.
        let max_rounding_picos = 2 * i128::from(row.interval) * MWH_PER_WH * max_price;
        let is_correct = row.interval < row.filing_interval
            && row.rounding.0.abs() <= max_rounding_picos
            && (headers.get(&row.interval)).is_some_and(|header| {
                row.money.0 == compute_value_picos(row, header) + row.rounding.0
            });
        rule.expect(is_correct, || {
            format!(
                "{row:?} does not follow from {:?}",
                headers.get(&row.interval)
            )
        });
        if row.cause == AdjustmentCause::Approval {
            (approved_wh.entry(row.site_id).or_default()).push([row.discharged_wh, row.charged_wh]);
        }
    }
    let mut requests = FxHashMap::default();
    let mut faults = Vec::from_iter(
        (run.traces.faults.iter()).filter(|fault| fault.action == FaultAction::Adjust),
    );
    faults.sort_by(|left, right| left.time_s.total_cmp(&right.time_s));
    for fault in faults {
        for site in &fault.nodes {
            requests.entry(*site).or_insert(fault);
        }
    }
    for (site, fault) in requests {
        let expected_wh = [fault.value.unwrap_or_default() as i64, 0];
        let filed_wh = approved_wh.remove(&site).unwrap_or_default();
        let is_due = is_complete(site) && has_had_time_to_file(run, site, fault.time_s);
        rule.expect(filed_wh == [expected_wh] || filed_wh.is_empty() && !is_due, || {
            format!("site {site} has filed the approved adjustments {filed_wh:?} Wh, expected {expected_wh:?} Wh once")
        });
    }
    for (site, filed_wh) in approved_wh {
        rule.expect(false, || {
            format!("site {site} has filed {filed_wh:?} Wh without an approval")
        });
    }
    rule
}
