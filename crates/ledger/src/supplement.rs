//! The part of a member's statement from which the close learns that nothing is left out.

use crate::database::{LedgerReader, Tail};
use crate::error::LedgerError;
use crate::receipts::OpenedEntry;
use crate::v1::{LinkEnd, MigrationState, MonthlyStatement};
use nexbridge_settlement::{
    Acknowledgement, ApprovalChain, Certified, ChainStart, Header, Interval, LinkRecord, Opening,
    Period, Registers, merge_weight_ranges,
};
use nexbridge_types::{FleetTime, Signed};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

/// Energy that no saved receipt covers. The site may lack its headers, so the close applies the prices.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnfiledSpan {
    /// The first and the last have energy.
    pub intervals: RangeInclusive<Interval>,
    /// When the meter was last read.
    pub end_time: FleetTime,
    pub metered: Registers,
}

/// The end of a ledger that does not reach the end of the month's last period.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LedgerEnd {
    /// That of the newest saved receipt.
    pub acknowledgement: Certified<Acknowledgement>,
    pub is_final: bool,
    /// The first interval that neither that receipt nor the pending one covers.
    pub next_interval: Interval,
    /// Opens the period's sum after the pending receipt, which the gateways may have acknowledged.
    pub pending_opening: Option<Opening>,
    /// No span has intervals on both sides of `next_interval`.
    pub unfiled: Vec<UnfiledSpan>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MigrationStatement {
    pub state: MigrationState,
    /// Present if `state` is `Complete` or `Omitted`.
    pub records: Option<MonthlyStatement>,
    /// By counterparty.
    pub link_ends: BTreeMap<u32, LinkEnd>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Supplement {
    /// That of the opening receipt, unless it precedes the month.
    pub opening: Option<Certified<Acknowledgement>>,
    /// Present if the opening receipt is in this month and in period 0.
    pub migration: Option<MigrationStatement>,
    pub end: Option<LedgerEnd>,
    /// The last header of a period that starts before the month and ends in it.
    pub previous_header: Option<Certified<Header>>,
    pub pending_headers: Vec<Certified<Header>>,
    /// The newest saved record with each neighbor, signed by that neighbor. It exposes an outdated statement.
    pub link_records: Vec<Signed<LinkRecord>>,
    /// The lowest and the highest weight in the saved receipts of each period.
    pub weights_kwh: BTreeMap<Period, [u32; 2]>,
    /// That of the newest receipt of each period. A later period's does not cover an earlier one's.
    pub chain_starts: BTreeMap<Period, ChainStart>,
    /// Of the periods with an approved adjustment. Release 0.3.0 wrote none, and its signatures cover no byte for it.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub approvals: BTreeMap<Period, ApprovalChain>,
}

/// How finely a statement divides the energy that the site has not filed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UnfiledDetail {
    Total,
    PerInterval,
}

impl Supplement {
    /// `entries` start with the month `intervals`. `v1_statement` is that month's.
    pub(crate) fn read(
        reader: &LedgerReader,
        intervals: &RangeInclusive<Interval>,
        entries: &[OpenedEntry],
        v1_statement: Option<&MonthlyStatement>,
        detail: UnfiledDetail,
    ) -> Result<Self, LedgerError> {
        let opening =
            (reader.read_opening_entry()?).filter(|opening| opening.interval >= *intervals.start());
        let acknowledgement = opening
            .as_ref()
            .and_then(|opening| opening.entry.acknowledgement.clone());
        let is_first_period = acknowledgement
            .as_ref()
            .is_some_and(|signed| signed.value.period == 0);
        let mut migration = None;
        if let Some(opening) =
            opening.filter(|opening| is_first_period && intervals.contains(&opening.interval))
        {
            let state = MigrationState::read(reader, &opening)?;
            let has_records =
                matches!(state, MigrationState::Complete | MigrationState::Omitted(_));
            let records = v1_statement.filter(|_| has_records).cloned();
            let view = reader.read_v1_view(&(Interval::MAX..=Interval::MAX))?;
            let link_ends = view.map_or(BTreeMap::new(), |view| view.list_link_ends());
            migration = Some(MigrationStatement {
                state,
                records,
                link_ends,
            });
        }
        let tail = reader.read_tail()?;
        let end = build_ledger_end(&tail, *intervals.end(), detail);
        let mut headers = entries.iter().flat_map(|opened| &opened.entry.headers);
        Ok(Self {
            opening: acknowledgement,
            migration,
            previous_header: (headers.find(|header| header.value.is_period_end).cloned())
                .filter(|header| header.value.totals.first_interval < *intervals.start()),
            pending_headers: (tail.pending.filter(|_| end.is_some()))
                .map_or(Vec::new(), |entry| entry.headers),
            end,
            link_records: list_newest_link_records(entries),
            weights_kwh: list_weight_ranges(entries),
            chain_starts: entries.iter().filter_map(find_chain_start).collect(),
            approvals: entries.iter().filter_map(find_approvals).collect(),
        })
    }
}

fn build_ledger_end(
    tail: &Tail,
    last_interval: Interval,
    detail: UnfiledDetail,
) -> Option<LedgerEnd> {
    let saved = tail.last_saved.as_ref()?;
    let acknowledgement = saved.acknowledgement.clone()?;
    let first_unsaved = acknowledgement.value.next_interval;
    let open_header = saved
        .headers
        .last()
        .filter(|header| !header.value.is_period_end);
    if open_header.map_or(first_unsaved, |header| header.value.totals.first_interval)
        > last_interval
    {
        return None;
    }
    let pending = tail.pending.as_ref();
    let next_interval = pending.map_or(first_unsaved, |entry| entry.receipt.value.intervals.end);
    let is_final = saved.receipt.value.is_final;
    let mut unfiled = Vec::<UnfiledSpan>::new();
    for reading in (tail.readings.iter())
        .filter(|reading| !is_final && reading.sum_energy() != Registers::default())
    {
        let is_mergeable = |span: &mut UnfiledSpan| {
            detail == UnfiledDetail::Total
                && (*span.intervals.end() < next_interval) == (reading.interval < next_interval)
        };
        let earlier = unfiled.pop_if(is_mergeable);
        unfiled.push(UnfiledSpan {
            intervals: earlier
                .as_ref()
                .map_or(reading.interval, |span| *span.intervals.start())
                ..=reading.interval,
            end_time: reading.end.time,
            metered: earlier.map_or(Registers::default(), |span| span.metered)
                + reading.sum_energy(),
        });
    }
    Some(LedgerEnd {
        acknowledgement,
        is_final,
        next_interval,
        pending_opening: pending.and_then(|entry| entry.open_statement()?.period_total),
        unfiled,
    })
}

fn list_newest_link_records(entries: &[OpenedEntry]) -> Vec<Signed<LinkRecord>> {
    let mut records = BTreeMap::new();
    for OpenedEntry { entry, .. } in entries {
        let Some(acknowledgement) = &entry.acknowledgement else {
            continue;
        };
        let signed = entry.list_signed_link_records().into_iter().enumerate();
        let matched = signed.filter(|(index, _)| acknowledgement.value.is_matched(*index));
        records.extend(matched.map(|(_, record)| record));
    }
    records.into_values().collect()
}

fn find_chain_start(opened: &OpenedEntry) -> Option<(Period, ChainStart)> {
    Some((
        opened.entry.headers.first()?.value.period,
        opened.statement.chain_start?,
    ))
}

fn find_approvals(opened: &OpenedEntry) -> Option<(Period, ApprovalChain)> {
    let chain = Some(opened.statement.approvals).filter(|chain| !chain.is_empty())?;
    Some((opened.entry.acknowledgement.as_ref()?.value.period, chain))
}

fn list_weight_ranges(entries: &[OpenedEntry]) -> BTreeMap<Period, [u32; 2]> {
    let mut ranges = BTreeMap::new();
    for opened in entries {
        if let Some(acknowledgement) = &opened.entry.acknowledgement
            && let Some(range) = opened.statement.period_weights_kwh
        {
            let merged = ranges.entry(acknowledgement.value.period).or_insert(range);
            *merged = merge_weight_ranges(*merged, range);
        }
    }
    ranges
}
