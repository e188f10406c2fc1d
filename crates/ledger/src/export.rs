//! The rows of `ledger export`, as CSV or JSON.

use crate::database::Identity;
use crate::error::{ErrorKind, LedgerError};
use crate::money::format_price;
use crate::receipts::OpenedEntry;
use crate::rows::{IntervalRow, SavedAmounts, serialize_as_nanos, serialize_as_wh};
use crate::selection::{Selection, format_start_time};
use nexbridge_settlement::{
    AdjustedInterval, AdjustmentCause, Amount, BlindingSeed, Counterparty, History, Interval,
    Period, Record, Sequence, encode,
};
use nexbridge_types::NodeId;
use serde::de::DeserializeOwned;
use serde::ser::SerializeSeq;
use serde::{Deserialize, Serialize, Serializer};
use std::collections::BTreeMap;
use std::fs;
use std::io::{self, Write};
use std::ops::RangeInclusive;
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
    pub site_id: NodeId,
    pub month: String,
    pub record_count: usize,
    #[serde(rename = "energy_wh", serialize_with = "serialize_as_wh")]
    pub energy_mwh: i64,
    #[serde(rename = "amount_nanos", serialize_with = "serialize_as_nanos")]
    pub money_picos: i128,
}

pub fn list_saved_amounts(entries: &[OpenedEntry]) -> SavedAmounts {
    let list_amounts = |entry: &OpenedEntry| {
        let records = entry.list_records().into_iter();
        (entry.interval, records.map(|r| r.amount).collect())
    };
    let saved = entries.iter().filter(|entry| entry.is_saved());
    saved.map(list_amounts).collect()
}

pub fn build_month_rows(identity: Identity, saved: SavedAmounts) -> Vec<MonthRow> {
    let mut months = BTreeMap::<String, (usize, Amount)>::new();
    for (interval, amounts) in saved {
        let month = Selection::find_month(identity.schedule, interval).to_string();
        let (record_count, total) = months.entry(month).or_default();
        *record_count += amounts.len();
        *total += amounts.into_iter().sum();
    }
    let build_row = |(month, (record_count, total)): (_, (_, Amount))| MonthRow {
        site_id: identity.site,
        month,
        record_count,
        energy_mwh: total.energy_mwh,
        money_picos: total.money_picos,
    };
    months.into_iter().map(build_row).collect()
}

/// A receipt's records belong to its last interval, so the earlier ones carry their positions. The
/// record of a migration counts with the first interval after it, and an adjustment with the last of its receipt.
pub fn build_interval_rows(
    identity: Identity,
    entries: &[OpenedEntry],
    intervals: &RangeInclusive<Interval>,
) -> Vec<IntervalRow> {
    let mut rows = Vec::new();
    let mut migrated_mwh = 0;
    for entry in entries {
        let recorded_mwh = entry.sum_records().energy_mwh;
        if entry.is_opening() {
            migrated_mwh = recorded_mwh;
        }
        let adjusted_mwh: i64 = (entry.list_adjustments().iter())
            .map(|found| found.amount.energy_mwh)
            .sum();
        let mut carried_mwh = 0;
        for (header, position) in entry.list_positions() {
            let mut row = IntervalRow {
                site_id: identity.site,
                interval: header.interval,
                start_time: format_start_time(identity.schedule, header.interval),
                metered_mwh: position.metered_mwh
                    + adjusted_mwh * i64::from(header.interval == entry.interval),
                fair_share_mwh: position.fair_share_mwh,
                saved_mwh: std::mem::take(&mut migrated_mwh),
                pending_mwh: 0,
                carried_mwh: 0,
            };
            carried_mwh += position.amount.energy_mwh;
            if header.interval < entry.interval {
                row.carried_mwh = carried_mwh;
            } else if entry.is_saved() {
                row.saved_mwh += recorded_mwh;
            } else {
                row.pending_mwh = recorded_mwh;
            }
            rows.extend(intervals.contains(&row.interval).then_some(row));
        }
    }
    rows
}

/// Everything from which an owner recomputes one interval, after its adjustments.
#[derive(Debug, Serialize)]
pub struct PositionRow {
    pub site_id: NodeId,
    pub interval: Interval,
    pub start_time: String,
    pub period: Period,
    pub weight_kwh: u32,
    pub discharged_wh: i64,
    pub charged_wh: i64,
    pub share_index: i64,
    pub throughput_index: i64,
    pub price_per_kwh: String,
    pub throughput_price_per_kwh: String,
    pub energy_mwh: i64,
    pub money_picos: i128,
    pub is_saved: bool,
    pub is_estimated: bool,
    /// The energy before the adjustments.
    pub filed_discharged_wh: i64,
    pub filed_charged_wh: i64,
    /// The evidence, which a receipt of an earlier release lacks.
    pub discharge_register_wh: Option<i64>,
    pub charge_register_wh: Option<i64>,
    pub integrated_discharged_wh: Option<i64>,
    pub integrated_charged_wh: Option<i64>,
    pub level_decrease_wh: Option<i32>,
}

pub fn build_position_rows(
    identity: Identity,
    history: &History,
    intervals: &RangeInclusive<Interval>,
) -> Vec<PositionRow> {
    let build_row = |adjusted: &AdjustedInterval| {
        let (header, energy, evidence) =
            (adjusted.header, adjusted.sum_energy(), adjusted.evidence);
        let (amount, integrated) = (
            adjusted.compute_position().amount,
            adjusted.sum_integrated_energy(),
        );
        PositionRow {
            site_id: identity.site,
            interval: header.interval,
            start_time: format_start_time(identity.schedule, header.interval),
            period: header.period,
            weight_kwh: adjusted.weight_kwh,
            discharged_wh: energy.discharged_wh,
            charged_wh: energy.charged_wh,
            share_index: header.share_index,
            throughput_index: header.throughput_index,
            price_per_kwh: format_price(header.energy_price),
            throughput_price_per_kwh: format_price(header.throughput_price),
            energy_mwh: amount.energy_mwh,
            money_picos: amount.money_picos,
            is_saved: adjusted.is_saved,
            is_estimated: adjusted.is_estimated(),
            filed_discharged_wh: adjusted.filed.discharged_wh,
            filed_charged_wh: adjusted.filed.charged_wh,
            discharge_register_wh: evidence.map(|found| found.registers[0].value_wh),
            charge_register_wh: evidence.map(|found| found.registers[1].value_wh),
            integrated_discharged_wh: integrated.map(|found| found.discharged_wh),
            integrated_charged_wh: integrated.map(|found| found.charged_wh),
            level_decrease_wh: evidence.map(|found| found.level_decrease_wh),
        }
    };
    history
        .iterate_intervals(intervals.clone())
        .map(build_row)
        .collect()
}

/// What one adjustment has changed in one interval.
#[derive(Debug, Serialize)]
pub struct AdjustmentRow {
    pub site_id: NodeId,
    pub interval: Interval,
    pub start_time: String,
    pub cause: AdjustmentCause,
    /// The receipt that holds the adjustment, and the interval in which that is billed.
    pub sequence: Sequence,
    pub filing_interval: Interval,
    pub discharged_wh: i64,
    pub charged_wh: i64,
    pub money_picos: i128,
}

/// Returns the rows of which either interval is among `intervals`.
pub fn build_adjustment_rows(
    identity: Identity,
    history: &History,
    intervals: &RangeInclusive<Interval>,
) -> Vec<AdjustmentRow> {
    let mut rows = Vec::new();
    for adjusted in history.iterate_intervals(..=*intervals.end()) {
        rows.extend(adjusted.parts.iter().map(|part| AdjustmentRow {
            site_id: identity.site,
            interval: adjusted.header.interval,
            start_time: format_start_time(identity.schedule, adjusted.header.interval),
            cause: part.cause,
            sequence: part.sequence,
            filing_interval: part.filing_interval,
            discharged_wh: part.energy.discharged_wh,
            charged_wh: part.energy.charged_wh,
            money_picos: adjusted.compute_part_amount(part).money_picos,
        }));
    }
    rows.retain(|row| {
        intervals.contains(&row.interval) || intervals.contains(&row.filing_interval)
    });
    rows
}

/// One record with the opening of its commitment. A receipt's last row is its residual, which also
/// holds the signed evidence for all of them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordRow {
    pub holder: NodeId,
    pub sequence: Sequence,
    pub interval: Interval,
    /// The other end of the link. Empty for the residual.
    pub peer: Option<NodeId>,
    pub counterparty: Counterparty,
    /// Due to the holder, like `money_picos`.
    pub energy_mwh: i64,
    pub money_picos: i128,
    #[serde(with = "hex")]
    pub blinding_seed: BlindingSeed,
    pub is_saved: bool,
    /// The postcard encoding of the receipt, then its signature.
    #[serde(with = "hex")]
    pub receipt: Vec<u8>,
    /// The same for the acknowledgement and the gateways' signatures. Empty while pending.
    #[serde(with = "hex")]
    pub acknowledgement: Vec<u8>,
}

pub fn build_record_rows(
    entries: &[OpenedEntry],
    intervals: &RangeInclusive<Interval>,
) -> Vec<RecordRow> {
    let mut rows = Vec::new();
    for opened in entries.iter().filter(|e| intervals.contains(&e.interval)) {
        let (entry, statement) = (&opened.entry, &opened.statement);
        let secrets = statement.links.iter().chain([&statement.residual]);
        for (record, secret) in opened.list_records().into_iter().zip(secrets) {
            let Record { peer, amount, .. } = record;
            let mut row = RecordRow {
                holder: entry.receipt.value.site,
                sequence: entry.get_sequence(),
                interval: opened.interval,
                peer,
                counterparty: record.counterparty,
                energy_mwh: amount.energy_mwh,
                money_picos: amount.money_picos,
                blinding_seed: secret.blinding_seed,
                is_saved: opened.is_saved(),
                receipt: Vec::new(),
                acknowledgement: Vec::new(),
            };
            if peer.is_none() {
                row.receipt = encode(&entry.receipt);
                row.acknowledgement = entry.acknowledgement.as_ref().map_or(Vec::new(), encode);
            }
            rows.push(row);
        }
    }
    rows
}

pub fn write_rows<R: Serialize>(rows: &[R], format: Format, output: impl Write) -> io::Result<()> {
    stream_rows(format, output, |write_chunk| {
        write_chunk(rows);
        Ok(())
    })
}

/// Writes the rows that `list_rows` passes to its argument, as they come.
pub fn stream_rows<R: Serialize, E: From<io::Error>>(
    format: Format,
    mut output: impl Write,
    list_rows: impl FnOnce(&mut dyn FnMut(&[R])) -> Result<(), E>,
) -> Result<(), E> {
    let write_all = |write_row: &mut dyn FnMut(&R) -> io::Result<()>| {
        let mut outcome = Ok(());
        list_rows(&mut |rows| {
            if outcome.is_ok() {
                outcome = rows.iter().try_for_each(&mut *write_row);
            }
        })?;
        outcome.map_err(E::from)
    };
    match format {
        Format::Csv => {
            let mut writer = csv::Writer::from_writer(output);
            write_all(&mut |row| Ok(writer.serialize(row)?))?;
            Ok(writer.flush()?)
        }
        Format::Json => {
            let mut serializer = serde_json::Serializer::pretty(&mut output);
            let mut array = serializer.serialize_seq(None).map_err(io::Error::from)?;
            write_all(&mut |row| Ok(array.serialize_element(row)?))?;
            array.end().map_err(io::Error::from)?;
            writeln!(output)?;
            Ok(output.flush()?)
        }
    }
}

/// What `ledger export` wrote for the records of either version.
pub enum ExportedRecords {
    V1(Vec<crate::v1::export::RecordRow>),
    V2(Vec<RecordRow>),
}

fn parse_rows<T: DeserializeOwned>(text: &str, format: Format) -> io::Result<Vec<T>> {
    Ok(match format {
        Format::Csv => csv::Reader::from_reader(text.as_bytes())
            .deserialize()
            .collect::<Result<_, _>>()?,
        Format::Json => serde_json::from_str(text)?,
    })
}

pub fn read_records(path: &Path, format: Format) -> Result<ExportedRecords, LedgerError> {
    let bytes = fs::read(path).map_err(|error| ErrorKind::from(error).with_path(path))?;
    // A shell's redirection may write UTF-16 or a byte order mark.
    let (text, ..) = encoding_rs::UTF_8.decode(&bytes);
    let records = if text.contains("previous_hash") {
        parse_rows(&text, format).map(ExportedRecords::V1)
    } else {
        parse_rows(&text, format).map(ExportedRecords::V2)
    };
    records.map_err(|error| ErrorKind::MalformedExport(error).with_path(path))
}
