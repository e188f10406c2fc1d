//! The statements, records and balances of a range of intervals.

use crate::error::ErrorKind;
use nexbridge_migration::ledger::{
    Chain, Entry, FlowRecord, SignedRecord, Statement, Summary, visit_entries,
};
use nexbridge_settlement::{Amount, Interval, Price, Sample, Schedule, store::Migration};
use nexbridge_types::FleetTime;
use rusqlite::Connection;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

pub(crate) fn get_schedule(summary: &Summary) -> Schedule {
    Schedule {
        origin: FleetTime(summary.origin_ms),
        interval_ms: summary.interval_ms,
    }
}

/// Returns `None` if the site has never read its meter, and so has nothing to hand over.
/// `manifest_tariff` applies only if the site has no record that shows the old tariff.
pub(crate) fn build_migration(summary: &Summary, manifest_tariff: Price) -> Option<Migration> {
    let segment = summary.checkpoint.as_ref().map(|stored| &stored.segment);
    let segment = segment.filter(|segment| segment.has_samples)?;
    let [_, sample] = &segment.samples;
    // A statement was written some seconds after its interval's end, with the registers of then.
    let unstated_wh = segment.totals.metered_wh - summary.totals.metered_wh;
    let energy_mwh = (summary.get_unsaved_wh() + unstated_wh) * Amount::MWH_PER_WH;
    let record = (summary.chains.values())
        .find_map(|chain| chain.saved_record.or(chain.get_pending_record()));
    let tariff = record.map_or(manifest_tariff, |record| {
        Price(record.tariff_micros_per_kwh)
    });
    Some(Migration {
        last_sample: Sample::new(
            FleetTime(sample.time_ms),
            sample.registers_wh.into(),
            Default::default(),
        ),
        balance: Amount {
            energy_mwh,
            money_picos: tariff.compute_value(energy_mwh),
        },
    })
}

#[derive(Default)]
pub(super) struct IntervalView {
    pub statement: Option<Statement>,
    pub saved: Vec<SignedRecord>,
    pub pending: Vec<FlowRecord>,
}

pub struct LedgerView {
    pub(super) summary: Summary,
    pub(super) intervals: BTreeMap<Interval, IntervalView>,
    /// The balance that is carried into the range. It is worked back from the summary, so it is zero
    /// for a range from interval 0 unless the entries contradict the summary.
    pub(super) opening_balance_wh: i64,
}

impl LedgerView {
    pub(crate) fn read(
        connection: &Connection,
        summary: Summary,
        range: &RangeInclusive<Interval>,
    ) -> Result<Self, ErrorKind> {
        let site = summary.site;
        let mut opening_balance_wh = summary.get_unsaved_wh();
        let mut intervals = BTreeMap::<_, IntervalView>::new();
        let chains = (summary.links.keys()).filter_map(|peer| summary.chains.get(peer));
        for record in chains.filter_map(|chain| chain.get_pending_record()) {
            if range.contains(&record.interval) {
                let view = intervals.entry(record.interval).or_default();
                view.pending.push(record);
            } else if record.interval < *range.start() {
                opening_balance_wh -= record.get_receivable_wh(site);
            }
        }
        visit_entries(connection, *range.start(), |entry| match entry {
            Entry::Statement(statement) => {
                opening_balance_wh -= statement.get_position_wh();
                if range.contains(&statement.interval) {
                    let view = intervals.entry(statement.interval).or_default();
                    view.statement = Some(statement);
                }
            }
            Entry::Record(signed) => {
                // A recovery stores a pending record like a saved one.
                let chain = summary.chains.get(&signed.record.get_counterparty(site));
                if (chain.and_then(|chain| chain.unconfirmed))
                    .is_some_and(|pending| pending.record.interval == signed.record.interval)
                {
                    return;
                }
                opening_balance_wh += signed.record.get_receivable_wh(site);
                if range.contains(&signed.record.interval) {
                    let view = intervals.entry(signed.record.interval).or_default();
                    view.saved.push(signed);
                }
            }
        })?;
        Ok(Self {
            summary,
            intervals,
            opening_balance_wh,
        })
    }

    pub(crate) fn get_summary(&self) -> &Summary {
        &self.summary
    }

    /// Whether a link has a flow before the first statement, or a record after the last.
    pub(crate) fn lacks_statements(&self) -> bool {
        self.intervals.iter().any(|(&interval, view)| {
            (Some(interval) > self.summary.last_statement && !view.saved.is_empty())
                || (Some(interval) < self.summary.first_statement
                    && view.iterate_saved().any(|record| record.energy_wh != 0))
        })
    }

    /// Whether a statement has a flow without a record, which a site outside `complete_peers` may hold.
    pub(crate) fn may_lack_records(&self, complete_peers: &BTreeSet<u32>) -> bool {
        let mut statements = self
            .intervals
            .values()
            .filter_map(|view| view.statement.as_ref());
        statements.any(|statement| {
            statement.flows_wh.iter().any(|(peer, flow_wh)| {
                let saved_interval = self
                    .summary
                    .chains
                    .get(peer)
                    .and_then(Chain::get_saved_interval);
                *flow_wh != 0
                    && saved_interval < Some(statement.interval)
                    && !complete_peers.contains(peer)
            })
        })
    }

    pub fn is_empty(&self) -> bool {
        self.intervals.is_empty()
    }

    /// Yields each interval with the balance that is carried after its saved and pending records.
    pub(super) fn iterate_balances(&self) -> impl Iterator<Item = (Interval, &IntervalView, i64)> {
        let (site, mut carried_wh) = (self.summary.site, self.opening_balance_wh);
        self.intervals.iter().map(move |(interval, view)| {
            let position_wh = view.statement.as_ref().map(Statement::get_position_wh);
            carried_wh += position_wh.unwrap_or(0) - view.sum_saved_wh(site);
            carried_wh -= view.sum_pending_wh(site);
            (*interval, view, carried_wh)
        })
    }
}

impl IntervalView {
    pub fn iterate_saved(&self) -> impl Iterator<Item = &FlowRecord> {
        self.saved.iter().map(|signed| &signed.record)
    }

    pub fn sum_saved_wh(&self, site: u32) -> i64 {
        (self.iterate_saved().map(|r| r.get_receivable_wh(site))).sum()
    }

    pub fn sum_pending_wh(&self, site: u32) -> i64 {
        self.pending.iter().map(|r| r.get_receivable_wh(site)).sum()
    }
}
