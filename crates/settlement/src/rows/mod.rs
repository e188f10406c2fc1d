//! A ledger's entries as the rows of `records.csv`, `statements.csv`, `headers.csv` and `saves.csv`.

mod decimal;

pub use decimal::Decimal;

use crate::{Amount, Counterparty, Entry, Header, Interval, Period, Statement};
use nexbridge_types::NodeId;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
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

/// A site's position in one interval.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatementRow {
    pub site_id: NodeId,
    pub interval: Interval,
    pub metered_wh: WattHours,
    pub fair_share_wh: WattHours,
    /// The balance after the records of this interval. It is zero unless a later one's receipt covers it.
    pub carried_wh: WattHours,
    pub throughput_wh: WattHours,
    pub fair_throughput_wh: WattHours,
    /// Due to the site for this interval.
    pub money: Money,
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
    pub headers: Vec<HeaderRow>,
    pub saves: Vec<SaveRow>,
}

impl LedgerRows {
    /// `time_s` is when the entry was stored as saved. An unreadable entry has no rows.
    pub fn add_entry(&mut self, entry: &Entry, time_s: Option<f64>) {
        let Some(statement) = entry.open_statement() else {
            return;
        };
        for record in list_record_rows(entry, &statement) {
            self.records.push(record);
            self.saves.push(SaveRow { time_s, record });
        }
        let mut balance = Amount::ZERO;
        for (header, position) in entry.list_positions(&statement) {
            balance += position.amount;
            if entry.receipt.value.get_last_interval() == Some(header.interval) {
                balance -= (entry.list_records(&statement).iter())
                    .map(|record| record.amount)
                    .sum();
            }
            self.headers.push(header.into());
            self.statements.push(StatementRow {
                site_id: entry.receipt.value.site,
                interval: header.interval,
                metered_wh: Decimal(position.metered_mwh.into()),
                fair_share_wh: Decimal(position.fair_share_mwh.into()),
                carried_wh: Decimal(balance.energy_mwh.into()),
                throughput_wh: Decimal(position.throughput_mwh.into()),
                fair_throughput_wh: Decimal(position.fair_throughput_mwh.into()),
                money: Decimal(position.amount.money_picos),
            });
        }
    }

    /// Adds the rows of a ledger at the end of a run.
    pub fn add_ledger(&mut self, mut other: Self) {
        self.records.append(&mut other.records);
        self.statements.append(&mut other.statements);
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
