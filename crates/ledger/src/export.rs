//! The rows of `ledger export`, as CSV or JSON.

use crate::Period;
use crate::error::{ErrorKind, LedgerError};
use crate::period::format_time;
use nexbridge_settlement_v1::view::LedgerView;
use nexbridge_settlement_v1::{FlowRecord, Interval, SignedRecord, SiteId};
use serde::{Deserialize, Serialize};
use std::fs;
use std::io::{self, Write};
use std::path::Path;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    Csv,
    /// One array of objects with the fields of the CSV columns.
    Json,
}

/// A month's net of the saved records. It does not reveal when the battery charged.
#[derive(Debug, Serialize)]
pub struct MonthRow {
    pub site_id: SiteId,
    pub month: String,
    pub record_count: usize,
    pub energy_wh: i64,
    pub amount_nanos: i128,
}

#[derive(Debug, Serialize)]
pub struct IntervalRow {
    pub site_id: SiteId,
    pub interval: Interval,
    pub start_time: String,
    pub metered_wh: i64,
    pub fair_share_wh: i64,
    pub saved_wh: i64,
    pub pending_wh: i64,
    pub carried_wh: i64,
}

/// One site's copy of a record with both signatures.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecordRow {
    pub holder: SiteId,
    #[serde(with = "hex")]
    pub fleet_id: [u8; 16],
    pub site_a: SiteId,
    pub site_b: SiteId,
    pub interval: Interval,
    pub energy_wh: i64,
    pub tariff_micros_per_kwh: i64,
    #[serde(with = "hex")]
    pub previous_hash: [u8; 32],
    #[serde(with = "hex")]
    pub signature_a: [u8; 64],
    #[serde(with = "hex")]
    pub signature_b: [u8; 64],
    /// False while the counterparty has not confirmed that it has stored the record.
    pub is_saved: bool,
}

impl RecordRow {
    fn new(holder: SiteId, signed: &SignedRecord, is_saved: bool) -> Self {
        let record = &signed.record;
        Self {
            holder,
            fleet_id: record.fleet_id,
            site_a: record.site_a,
            site_b: record.site_b,
            interval: record.interval,
            energy_wh: record.energy_wh,
            tariff_micros_per_kwh: record.tariff_micros_per_kwh,
            previous_hash: record.previous_hash,
            signature_a: signed.signature_a,
            signature_b: signed.signature_b,
            is_saved,
        }
    }

    pub fn to_record(&self) -> FlowRecord {
        FlowRecord {
            fleet_id: self.fleet_id,
            site_a: self.site_a,
            site_b: self.site_b,
            interval: self.interval,
            energy_wh: self.energy_wh,
            tariff_micros_per_kwh: self.tariff_micros_per_kwh,
            previous_hash: self.previous_hash,
        }
    }
}

pub fn build_month_rows(view: &LedgerView) -> Vec<MonthRow> {
    let (site_id, schedule) = (view.summary.identity.site, view.summary.identity.schedule);
    let mut rows: Vec<MonthRow> = Vec::new();
    for (interval, entries) in &view.intervals {
        let month = Period::find_month(schedule, *interval).to_string();
        let mut row = rows.pop_if(|row| row.month == month).unwrap_or(MonthRow {
            site_id,
            month,
            record_count: 0,
            energy_wh: 0,
            amount_nanos: 0,
        });
        for saved in &entries.saved {
            row.record_count += 1;
            row.energy_wh += saved.signed.record.get_receivable_wh(site_id);
            row.amount_nanos += saved.signed.record.get_receivable_nanos(site_id);
        }
        rows.push(row);
    }
    rows
}

pub fn build_interval_rows(view: &LedgerView) -> Vec<IntervalRow> {
    let (site_id, schedule) = (view.summary.identity.site, view.summary.identity.schedule);
    let rows = view
        .iterate_balances()
        .map(|(interval, entries, carried_wh)| {
            let statement = entries.statement.as_ref();
            let saved = entries.saved.iter().map(|saved| &saved.signed.record);
            IntervalRow {
                site_id,
                interval,
                start_time: format_time(schedule.get_start_ms(interval)),
                metered_wh: statement.map_or(0, |statement| statement.totals.metered_wh),
                fair_share_wh: statement.map_or(0, |statement| statement.get_fair_share_wh()),
                saved_wh: saved.map(|record| record.get_receivable_wh(site_id)).sum(),
                pending_wh: entries
                    .pending
                    .iter()
                    .map(|r| r.get_receivable_wh(site_id))
                    .sum(),
                carried_wh,
            }
        });
    rows.collect()
}

pub fn build_record_rows(view: &LedgerView) -> Vec<RecordRow> {
    let (summary, holder) = (&view.summary, view.summary.identity.site);
    let saved = view.intervals.values().flat_map(|entries| &entries.saved);
    let unconfirmed = (summary
        .chains
        .values()
        .filter_map(|chain| chain.unconfirmed))
    .filter(|signed| view.intervals.contains_key(&signed.record.interval));
    (saved.map(|saved| RecordRow::new(holder, &saved.signed, true)))
        .chain(unconfirmed.map(|signed| RecordRow::new(holder, &signed, false)))
        .collect()
}

pub fn write_rows(
    rows: &[impl Serialize],
    format: Format,
    mut output: impl Write,
) -> io::Result<()> {
    match format {
        Format::Csv => {
            let mut writer = csv::Writer::from_writer(output);
            rows.iter().try_for_each(|row| writer.serialize(row))?;
            writer.flush()
        }
        Format::Json => {
            serde_json::to_writer_pretty(&mut output, rows)?;
            writeln!(output)?;
            output.flush()
        }
    }
}

/// Reads what `ledger export --content records` wrote.
pub fn read_record_rows(path: &Path, format: Format) -> Result<Vec<RecordRow>, LedgerError> {
    let bytes = fs::read(path).map_err(|error| ErrorKind::from(error).with_path(path))?;
    let parse_rows = || -> io::Result<_> {
        Ok(match format {
            Format::Csv => csv::Reader::from_reader(&*bytes)
                .deserialize()
                .collect::<Result<_, _>>()?,
            Format::Json => serde_json::from_slice(&bytes)?,
        })
    };
    parse_rows().map_err(|error| ErrorKind::MalformedExport(error).with_path(path))
}
