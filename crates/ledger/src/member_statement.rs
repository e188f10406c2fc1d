//! What `ledger sign` discloses of a month: one net amount per period, with the gateways' word for it.

use crate::database::{LedgerReader, Tail};
use crate::error::LedgerError;
use crate::receipts::OpenedEntry;
use crate::selection::{Selection, SelectionError};
use crate::v1::{self, MonthlyStatement};
use nexbridge_settlement::{
    Acknowledgement, Amount, Certified, FleetId, Header, Interval, Opening, Period, Registers,
};
use nexbridge_types::keys::SignerKey;
use nexbridge_types::signed::Signable;
use nexbridge_types::{NodeId, SecretKey, Signed};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

/// A member's newest saved receipt of one period.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeriodStatement {
    /// Opens `acknowledgement.period_sum`.
    pub opening: Opening,
    /// Whether the site was retiring and had moved its last energy.
    pub is_final: bool,
    pub acknowledgement: Certified<Acknowledgement>,
    /// That of the receipt's last interval. `None` for the opening receipt.
    pub header: Option<Certified<Header>>,
}

/// Energy that the site has metered since its last saved receipt. The close uses it only for a member
/// that was removed before it could file that energy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnfiledEnergy {
    pub period: Period,
    /// At the prices of the newest header that the site has, without any share.
    pub amount: Amount,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberStatement {
    #[serde(with = "hex")]
    pub fleet_id: FleetId,
    pub site_id: NodeId,
    pub month: String,
    pub periods: Vec<PeriodStatement>,
    pub unfiled: Option<UnfiledEnergy>,
}

impl Signable for MemberStatement {
    const DOMAIN: &'static str = "nexbridge member statement v2\0";
}

/// The month of a migration has both.
pub struct SignedMonth {
    pub v1: Option<Signed<MonthlyStatement>>,
    pub v2: Option<Signed<MemberStatement>>,
}

#[derive(Debug, thiserror::Error)]
pub enum SignError {
    #[error(transparent)]
    Ledger(#[from] LedgerError),
    #[error(transparent)]
    Selection(#[from] SelectionError),
    #[error("the key is not the one with which site {0} last wrote this ledger")]
    WrongKey(NodeId),
    #[error("the ledger is corrupt: {0}")]
    Damaged(String),
    #[error(
        "the ledger lacks receipts of period {0}; let the site run until it has fetched them from the gateways"
    )]
    Incomplete(Period),
    #[error("the ledger has nothing for {0}")]
    Empty(Selection),
}

/// Refuses a damaged ledger and a key that is not the site's.
pub fn sign_month(
    reader: &LedgerReader,
    month: Selection,
    secret: &SecretKey,
) -> Result<SignedMonth, SignError> {
    let identity = reader.get_identity();
    let intervals = month.get_intervals(identity.schedule)?;
    let key = secret.derive_public_keys().signing;
    reader.check_integrity()?;
    if reader.get_signing_key().is_some_and(|stored| stored != key) {
        return Err(SignError::WrongKey(identity.site));
    }
    let v1_statement = build_v1_statement(reader, month, &intervals, &key)?;
    let statement = MemberStatement {
        fleet_id: identity.fleet_id,
        site_id: identity.site,
        month: month.to_string(),
        periods: list_period_statements(reader, &intervals)?,
        unfiled: find_unfiled_energy(&reader.read_tail()?, &intervals),
    };
    let has_content = !statement.periods.is_empty() || statement.unfiled.is_some();
    if v1_statement.is_none() && !has_content {
        return Err(SignError::Empty(month));
    }
    Ok(SignedMonth {
        v1: v1_statement.map(|statement| Signed::new(statement, secret)),
        v2: has_content.then(|| Signed::new(statement, secret)),
    })
}

fn build_v1_statement(
    reader: &LedgerReader,
    month: Selection,
    intervals: &RangeInclusive<Interval>,
    key: &SignerKey,
) -> Result<Option<MonthlyStatement>, SignError> {
    let is_migrated = reader.get_signing_key().is_some();
    let view = reader.read_v1_view(intervals)?;
    let Some(view) = view.filter(|view| !(is_migrated && view.is_empty())) else {
        return Ok(None);
    };
    // Only a whole chain ends in the summary, which has a checksum.
    let all_intervals = 0..=Interval::MAX;
    let history = (reader.read_v1_view(&all_intervals)?).expect("the snapshot has not changed");
    let mut audit = v1::verify::Audit::new(all_intervals);
    audit.add_ledger(&history);
    if let Some(problem) = audit.find_damage().into_iter().next() {
        return Err(SignError::Damaged(problem));
    }
    if !is_migrated && !history.has_signed_with(key) {
        return Err(SignError::WrongKey(reader.get_identity().site));
    }
    Ok(Some(MonthlyStatement::new(&view, month, *intervals.end())))
}

/// A period belongs to the month in which it starts, and may end in a later one.
fn list_period_statements(
    reader: &LedgerReader,
    intervals: &RangeInclusive<Interval>,
) -> Result<Vec<PeriodStatement>, SignError> {
    let mut entries = reader.read_entries(intervals)?;
    let last_header = entries
        .last()
        .and_then(|opened| opened.entry.headers.last());
    if last_header.is_some_and(|header| !header.value.is_period_end) {
        entries = reader.read_entries(&(*intervals.start()..=Interval::MAX))?;
    }
    let mut periods = BTreeMap::<Period, Vec<&OpenedEntry>>::new();
    for opened in &entries {
        if let Some(acknowledgement) = &opened.entry.acknowledgement {
            let period = acknowledgement.value.period;
            periods.entry(period).or_default().push(opened);
        }
    }
    let mut statements = Vec::new();
    for (period, entries) in periods {
        let newest = entries[entries.len() - 1];
        let header = newest.entry.headers.last().cloned();
        let first_interval = header.as_ref().map(|h| h.value.totals.first_interval);
        if !intervals.contains(&first_interval.unwrap_or(newest.interval)) {
            continue;
        }
        let sum_entries = || entries.iter().map(|entry| entry.sum_openings()).sum();
        let statement = PeriodStatement {
            opening: newest.statement.period_total.unwrap_or_else(sum_entries),
            is_final: newest.entry.receipt.value.is_final,
            acknowledgement: (newest.entry.acknowledgement.clone()).expect("the entry is saved"),
            header,
        };
        if statement.opening.compute_commitment() != statement.acknowledgement.value.period_sum {
            return Err(SignError::Incomplete(period));
        }
        statements.push(statement);
    }
    Ok(statements)
}

/// Returns `None` unless the site's next receipt would start within `intervals`.
fn find_unfiled_energy(tail: &Tail, intervals: &RangeInclusive<Interval>) -> Option<UnfiledEnergy> {
    let saved = tail.last_saved.as_ref()?;
    let acknowledgement = saved.acknowledgement.as_ref()?.value;
    if !intervals.contains(&acknowledgement.next_interval) {
        return None;
    }
    let saved_header = saved.headers.last().map(|header| header.value);
    let pending_headers = tail.pending.iter().flat_map(|entry| &entry.headers);
    let pending_header = pending_headers.last().map(|header| header.value);
    let prices = pending_header.or(saved_header).unwrap_or_default();
    let metered: Registers = tail.readings.iter().map(|reading| reading.metered).sum();
    let has_period_ended = saved_header.is_some_and(|header| header.is_period_end);
    Some(UnfiledEnergy {
        period: acknowledgement.period + Period::from(has_period_ended),
        amount: prices.compute_position(0, metered).amount,
    })
}
