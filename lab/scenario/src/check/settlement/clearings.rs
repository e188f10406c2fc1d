//! Without faults, neighbors carry the payments, and the pool only a small residual.

use super::deadlines::SAVE_DEADLINE_S;
use crate::check::conditions::has_slow_links;
use crate::check::{ClearingFigures, DISPATCH_DEADLINE_S, Figures, Rule, Run};
use crate::traces::{Counterparty, RecordState};
use nexbridge_fleet::topology::TopologyReport;
use nexbridge_settlement::ClearingTimes;
use nexbridge_types::FleetParameters;
use rustc_hash::FxHashSet;

const MIN_MATCHED_PERCENT: f64 = 99.0;
const MAX_POOL_RECORD_WH: f64 = 5_000.0;
/// A clearing takes a few seconds, so a site stays out of some if intervals are shorter.
const MIN_INTERVAL_S: f64 = 10.0;
/// The time for the header to reach the sites, and for the last receipt to reach the log.
const CLEARING_TRANSIT_S: f64 = 3.0;
const REFERENCE_LOSS_PERCENT: f64 = 2.0;
const REFERENCE_ROUND_TRIP_MS: f64 = 50.0;

/// Whether the links are as good as the reference ones, and the mesh mixes like a random one.
fn has_reference_mesh(run: &Run) -> bool {
    let (scenario, settings) = (run.scenario, &run.scenario.settings);
    let ids = scenario.sites.iter().map(|site| site.id);
    let report = TopologyReport::new(ids, &scenario.links).expect("links name sites");
    settings.round_trip_ms + settings.jitter_ms <= REFERENCE_ROUND_TRIP_MS
        && settings.loss_percent <= REFERENCE_LOSS_PERCENT
        && !run.is_degraded
        && f64::from(report.diameter.hop_count) <= 1.0 + (scenario.sites.len() as f64).ln()
}

/// Returns the time after an interval's end in which a fault counts as one during its clearing.
fn compute_clearing_duration_s(run: &Run) -> f64 {
    let times = ClearingTimes::new(&FleetParameters {
        settlement_interval_s: run.scenario.settings.settlement_interval_s,
        ..FleetParameters::default()
    });
    DISPATCH_DEADLINE_S.max(times.get_filing_window().end.as_secs_f64() + CLEARING_TRANSIT_S)
}

pub(super) fn check_counterparties(run: &Run, figures: &mut Figures) -> Rule {
    let mut rule = Rule::new("neighbor_counterparties", "no clearing was free of faults");
    let clearing_duration_s = compute_clearing_duration_s(run);
    // A fault delays a site's receipt, so the next clearing may also see its effects.
    let is_undisturbed = |interval: &u32| {
        let end_s = run.get_interval_end_s(*interval);
        let start_s = end_s - run.get_interval_length_s() - SAVE_DEADLINE_S;
        !run.has_active_fault(start_s, end_s + clearing_duration_s)
            && end_s + clearing_duration_s <= run.duration_s
    };
    let intervals: FxHashSet<u32> = run.iterate_intervals().filter(is_undisturbed).collect();
    let (mut link_amounts_wh, mut max_pool_wh) = (Vec::new(), 0.0_f64);
    let mut matched = FxHashSet::default();
    for row in run.traces.ledgers.saves.iter().map(|save| &save.record) {
        if row.state != RecordState::Saved || !intervals.contains(&row.interval) {
            continue;
        }
        let magnitude_wh = row.energy_wh.to_f64().abs();
        if row.site_b == Counterparty::Pool {
            max_pool_wh = max_pool_wh.max(magnitude_wh);
        } else if matched.insert((row.site_a, row.site_b, row.interval)) {
            link_amounts_wh.push(magnitude_wh);
        }
    }
    // Without faults, only a component that has no gateway is not connected.
    let Some(interval) = intervals.iter().next() else {
        return rule;
    };
    let segment = run.topology.get_segment(run.get_interval_end_s(*interval));
    let connected = segment.expand_connected();
    let connected_links = (run.scenario.links.iter())
        .filter_map(|(id, _)| run.scenario.find_site_index(*id))
        .filter(|index| connected[*index]);
    let expected_count = intervals.len() * connected_links.count();
    if expected_count == 0 {
        return rule;
    }
    let matched_percent = 100.0 * matched.len() as f64 / expected_count as f64;
    let square_sum: f64 = link_amounts_wh.iter().map(|wh| wh * wh).sum();
    let clearings = ClearingFigures {
        matched_percent,
        record_rms_wh: (square_sum / link_amounts_wh.len().max(1) as f64).sqrt(),
        max_record_wh: link_amounts_wh.into_iter().fold(0.0, f64::max),
        max_pool_record_wh: max_pool_wh,
    };
    figures.clearings = Some(clearings);
    let settings = &run.scenario.settings;
    if has_slow_links(settings)
        || run.get_interval_length_s() < MIN_INTERVAL_S
        || settings.loss_burst_s > 0.0
    {
        return Rule::new(
            rule.name,
            "the links are too slow or bursty, or the intervals too short",
        );
    }
    rule.expect(matched_percent >= MIN_MATCHED_PERCENT, || {
        format!("{matched_percent:.2}% of the links have a record without faults, expected {MIN_MATCHED_PERCENT}%")
    });
    if has_reference_mesh(run) {
        rule.expect(max_pool_wh <= MAX_POOL_RECORD_WH, || {
            format!("a record with the pool has {max_pool_wh} Wh without faults, expected at most {MAX_POOL_RECORD_WH} Wh")
        });
    }
    rule
}
