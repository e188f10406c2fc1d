//! Balances and trace rows, derived from a stored ledger.

use crate::store::Series;
use crate::{FlowRecord, Interval, SavedRecord, Statement, Summary, decode};
use nexbridge_types::NodeId;
use nexbridge_types::ledger_rows::{RecordRow, RecordState, SaveRow, StatementRow};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

/// A site's statement and records of one interval.
#[derive(Clone, Debug, Default)]
pub struct IntervalView {
    pub statement: Option<Statement>,
    pub saved: Vec<SavedRecord>,
    pub pending: Vec<FlowRecord>,
}

/// A range of intervals of one ledger.
#[derive(Clone, Debug)]
pub struct LedgerView {
    pub summary: Summary,
    pub intervals: BTreeMap<Interval, IntervalView>,
    range: RangeInclusive<Interval>,
    /// The balance before the range, once every entry from its start on has been added. Working back
    /// from the summary makes the cost independent of the ledger's age.
    opening_balance_wh: i64,
}

/// One site's rows of `records.csv`, `statements.csv` and `saves.csv`.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct TraceRows {
    pub records: Vec<RecordRow>,
    pub statements: Vec<StatementRow>,
    /// Times are seconds from the settlement origin.
    pub saves: Vec<SaveRow>,
}

impl LedgerView {
    pub fn new(summary: Summary, range: RangeInclusive<Interval>) -> Self {
        let mut opening_balance_wh = summary.get_position_wh() - summary.get_saved_wh();
        let mut intervals = BTreeMap::<_, IntervalView>::new();
        let chains = (summary.links.keys()).filter_map(|peer| summary.chains.get(peer));
        for record in chains.filter_map(|chain| chain.get_pending_record()) {
            if range.contains(&record.interval) {
                intervals
                    .entry(record.interval)
                    .or_default()
                    .pending
                    .push(record);
            } else if record.interval < *range.start() {
                opening_balance_wh -= record.get_receivable_wh(summary.identity.site);
            }
        }
        Self {
            summary,
            intervals,
            range,
            opening_balance_wh,
        }
    }

    /// Must be called for every statement and record from the start of the range to the end of the
    /// ledger. Returns `None` if `bytes` is malformed.
    pub fn add_entry(&mut self, series: Series, bytes: &[u8]) -> Option<()> {
        match series {
            Series::Statements => {
                let statement: Statement = decode(bytes)?;
                self.opening_balance_wh -= statement.get_position_wh();
                if let Some(view) = self.find_interval(statement.interval) {
                    view.statement = Some(statement);
                }
            }
            Series::Records { .. } => {
                let saved: SavedRecord = decode(bytes)?;
                let record = &saved.signed.record;
                self.opening_balance_wh += record.get_receivable_wh(self.summary.identity.site);
                if let Some(view) = self.find_interval(record.interval) {
                    view.saved.push(saved);
                }
            }
            Series::Backup { .. } => {}
        }
        Some(())
    }

    pub fn get_opening_balance_wh(&self) -> i64 {
        self.opening_balance_wh
    }

    /// Yields each interval with the balance that is carried after its saved and pending records.
    pub fn iterate_balances(&self) -> impl Iterator<Item = (Interval, &IntervalView, i64)> {
        let (site, mut carried_wh) = (self.summary.identity.site, self.opening_balance_wh);
        self.intervals.iter().map(move |(interval, view)| {
            let records =
                (view.saved.iter().map(|saved| &saved.signed.record)).chain(&view.pending);
            carried_wh += view
                .statement
                .as_ref()
                .map_or(0, Statement::get_position_wh)
                - records.map(|r| r.get_receivable_wh(site)).sum::<i64>();
            (*interval, view, carried_wh)
        })
    }

    pub fn build_trace_rows(&self) -> TraceRows {
        let identity = &self.summary.identity;
        let holder = NodeId(identity.site);
        let build_row = |record: &FlowRecord, state| RecordRow {
            holder,
            site_a: NodeId(record.site_a),
            site_b: NodeId(record.site_b),
            interval: record.interval.into(),
            energy_wh: record.energy_wh,
            state,
        };
        let mut rows = TraceRows::default();
        for (interval, view, carried_wh) in self.iterate_balances() {
            for saved in &view.saved {
                let row = build_row(&saved.signed.record, RecordState::Saved);
                rows.records.push(row);
                rows.saves.extend(saved.saved_at_ms.map(|time_ms| SaveRow {
                    time_s: time_ms.saturating_sub(identity.schedule.origin_ms) as f64 / 1e3,
                    holder,
                    site_a: row.site_a,
                    site_b: row.site_b,
                    interval: row.interval,
                    energy_wh: row.energy_wh,
                }));
            }
            (rows.records).extend(
                view.pending
                    .iter()
                    .map(|r| build_row(r, RecordState::Pending)),
            );
            rows.statements
                .extend(view.statement.iter().map(|statement| StatementRow {
                    site_id: holder,
                    interval: interval.into(),
                    metered_wh: statement.totals.metered_wh,
                    fair_share_wh: statement.get_fair_share_wh(),
                    carried_wh,
                }));
        }
        rows
    }

    fn find_interval(&mut self, interval: Interval) -> Option<&mut IntervalView> {
        (self.range.contains(&interval)).then(|| self.intervals.entry(interval).or_default())
    }
}
