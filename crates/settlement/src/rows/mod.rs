//! A ledger's entries as the rows of `records.csv`, `statements.csv`, `adjustments.csv`, `headers.csv` and `saves.csv`.

mod decimal;

pub use decimal::Decimal;

use crate::{
    AdjustmentCause, Amount, Counterparty, Entry, Header, History, Interval, Period, Statement,
};
use nexbridge_types::NodeId;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use std::collections::BTreeMap;
use std::fmt;

pub type WattHours = Decimal<3>;
/// In currency units.
pub type Money = Decimal<12>;

const POOL_NAME: &str = "pool";

impl fmt::Display for Counterparty {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Site(id) => id.fmt(formatter),
            Self::Pool => formatter.write_str(POOL_NAME),
        }
    }
}

impl Serialize for Counterparty {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for Counterparty {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match String::deserialize(deserializer)?.as_str() {
            POOL_NAME => Ok(Self::Pool),
            text => text.parse().map(Self::Site).map_err(de::Error::custom),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum RecordState {
    Saved,
    Pending,
}

/// The copy of a record in the ledger of `holder`. Positive amounts are due to `site_a`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RecordRow {
    pub holder: NodeId,
    pub site_a: NodeId,
    pub site_b: Counterparty,
    /// The last interval of the record's receipt.
    pub interval: Interval,
    pub energy_wh: WattHours,
    pub state: RecordState,
    /// Tells a site's pool records of one interval apart. It is 0 for the residual and for a record
    /// between sites, and otherwise the number of the unmatched link in the receipt, from 1. A
    /// migrated balance has [`MIGRATION_CLEARING`].
    pub clearing: u8,
    pub money: Money,
}

pub const MIGRATION_CLEARING: u8 = u8::MAX;

/// A site's position in one interval, with the adjustments of later receipts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatementRow {
    pub site_id: NodeId,
    pub interval: Interval,
    pub metered_wh: WattHours,
    pub fair_share_wh: WattHours,
    /// The balance after the records of this interval. It is zero unless a later receipt covers or adjusts this or an earlier interval.
    pub carried_wh: WattHours,
    pub throughput_wh: WattHours,
    pub fair_throughput_wh: WattHours,
    /// Due to the site for this interval.
    pub money: Money,
}

/// What one adjustment has changed in the [`StatementRow`] of `interval`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AdjustmentRow {
    pub site_id: NodeId,
    pub interval: Interval,
    /// That of the records that hold the adjustment.
    pub filing_interval: Interval,
    pub cause: AdjustmentCause,
    pub discharged_wh: i64,
    pub charged_wh: i64,
    /// The value of that energy, plus `rounding`.
    pub money: Money,
    /// What the division of the adjustment into whole watt-hours has left.
    pub rounding: Money,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HeaderRow {
    pub interval: Interval,
    pub period: Period,
    pub price_per_mwh: Decimal<3>,
    pub throughput_price_per_mwh: Decimal<3>,
    pub share_wh_per_kwh: WattHours,
    pub throughput_wh_per_kwh: WattHours,
}

impl From<Header> for HeaderRow {
    fn from(header: Header) -> Self {
        Self {
            interval: header.interval,
            period: header.period,
            price_per_mwh: Decimal(header.energy_price.0.into()),
            throughput_price_per_mwh: Decimal(header.throughput_price.0.into()),
            share_wh_per_kwh: Decimal(header.share_index.into()),
            throughput_wh_per_kwh: Decimal(header.throughput_index.into()),
        }
    }
}

/// A record as a disk once held it, even if that disk was lost later.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SaveRow {
    /// When it was stored as saved, if that is known.
    pub time_s: Option<f64>,
    pub record: RecordRow,
}

/// The evidence of one or more ledgers.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LedgerRows {
    pub records: Vec<RecordRow>,
    pub statements: Vec<StatementRow>,
    pub adjustments: Vec<AdjustmentRow>,
    pub headers: Vec<HeaderRow>,
    pub saves: Vec<SaveRow>,
}

impl LedgerRows {
    /// `entries` are those of one site, each with the time at which it was stored as saved. An unreadable entry has no rows.
    pub fn from_entries<'a>(entries: impl IntoIterator<Item = (&'a Entry, Option<f64>)>) -> Self {
        let (mut rows, mut history) = (Self::default(), History::default());
        // By the last interval of each receipt.
        let mut recorded = BTreeMap::new();
        let mut site_id = NodeId(0);
        for (entry, time_s) in entries {
            let Some(statement) = entry.open_statement() else {
                continue;
            };
            site_id = entry.receipt.value.site;
            for record in list_record_rows(entry, &statement) {
                rows.records.push(record);
                rows.saves.push(SaveRow { time_s, record });
            }
            rows.headers.extend(
                entry
                    .headers
                    .iter()
                    .map(|header| HeaderRow::from(header.value)),
            );
            if let Some(interval) = entry.receipt.value.get_last_interval() {
                let records = entry.list_records(&statement);
                recorded.insert(interval, records.iter().map(|record| record.amount).sum());
            }
            // An adjustment that this refuses is missing from the statements, whose balance then shows it.
            history.add_entry(entry, &statement).ok();
        }
        let mut balance = Amount::ZERO;
        for adjusted in history.iterate_intervals(..) {
            let (interval, position) = (adjusted.header.interval, adjusted.compute_position());
            balance += position.amount - recorded.remove(&interval).unwrap_or_default();
            rows.statements.push(StatementRow {
                site_id,
                interval,
                metered_wh: Decimal(position.metered_mwh.into()),
                fair_share_wh: Decimal(position.fair_share_mwh.into()),
                carried_wh: Decimal(balance.energy_mwh.into()),
                throughput_wh: Decimal(position.throughput_mwh.into()),
                fair_throughput_wh: Decimal(position.fair_throughput_mwh.into()),
                money: Decimal(position.amount.money_picos),
            });
            rows.adjustments
                .extend(adjusted.parts.iter().map(|part| AdjustmentRow {
                    site_id,
                    interval,
                    filing_interval: part.filing_interval,
                    cause: part.cause,
                    discharged_wh: part.energy.discharged_wh,
                    charged_wh: part.energy.charged_wh,
                    money: Decimal(adjusted.compute_part_amount(part).money_picos),
                    rounding: Decimal(part.rounding_picos),
                }));
        }
        rows
    }

    /// Adds the rows of a ledger at the end of a run.
    pub fn add_ledger(&mut self, mut other: Self) {
        self.records.append(&mut other.records);
        self.statements.append(&mut other.statements);
        self.adjustments.append(&mut other.adjustments);
        self.add_lost_ledger(other);
    }

    /// Adds what a ledger had reported before it was wiped or rolled back.
    pub fn add_lost_ledger(&mut self, other: Self) {
        self.saves.extend(other.saves);
        for header in other.headers {
            let index = (self.headers).partition_point(|known| known.interval < header.interval);
            let mut known = self.headers[index..]
                .iter()
                .take_while(|known| known.interval == header.interval);
            if !known.any(|known| *known == header) {
                self.headers.insert(index, header);
            }
        }
    }
}

fn list_record_rows(entry: &Entry, statement: &Statement) -> Vec<RecordRow> {
    let holder = entry.receipt.value.site;
    let acknowledgement = entry.acknowledgement.as_ref().map(|signed| signed.value);
    let last_interval = entry.receipt.value.get_last_interval();
    let is_migration = last_interval.is_none() && statement.residual.amount != Amount::ZERO;
    let opening_interval =
        (acknowledgement.filter(|_| is_migration)).map(|saved| saved.next_interval);
    let Some(interval) = last_interval.or(opening_interval) else {
        return Vec::new();
    };
    let records = entry.list_records(statement).into_iter().zip(1..);
    let rows = records.map(|(record, link_number)| {
        let (site_a, site_b, amount) = match record.counterparty {
            Counterparty::Site(peer) if peer < holder => {
                (peer, Counterparty::Site(holder), -record.amount)
            }
            counterparty => (holder, counterparty, record.amount),
        };
        RecordRow {
            holder,
            site_a,
            site_b,
            interval,
            energy_wh: Decimal(amount.energy_mwh.into()),
            state: acknowledgement.map_or(RecordState::Pending, |_| RecordState::Saved),
            clearing: match (record.counterparty, record.peer) {
                _ if is_migration => MIGRATION_CLEARING,
                (Counterparty::Pool, Some(_)) => link_number,
                _ => 0,
            },
            money: Decimal(amount.money_picos),
        }
    });
    rows.collect()
}
