//! What `ledger sign` discloses of a month: one net amount per period, with the gateways' word for it.

use crate::database::LedgerReader;
use crate::error::LedgerError;
use crate::receipts::OpenedEntry;
use crate::selection::{Selection, SelectionError};
use crate::supplement::{Supplement, UnfiledDetail};
use crate::v1::{self, MigrationState, MonthlyStatement, find_migration_problem};
use nexbridge_settlement::{
    Acknowledgement, Amount, Certified, FleetId, Header, Interval, Opening, Period,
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

/// How release 0.2.0 stated the energy since the last saved receipt.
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
    /// Release 0.2.0 wrote none, and its signatures cover no byte for it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub supplement: Option<Supplement>,
}

impl Signable for MemberStatement {
    const DOMAIN: &'static str = "nexbridge member statement v2\0";
}

/// In the month of a migration, `v2` contains the statement of the earlier records.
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
    #[error(
        "the opening receipt has not confirmed the recovered records of {0}; let the site run until its neighbors and the gateways have answered, or use the file that it signed before the loss"
    )]
    UnconfirmedRecovery(Selection),
    #[error("the ledger has nothing for {0}")]
    Empty(Selection),
}

/// Refuses a damaged ledger and a key that is not the site's.
pub fn sign_month(
    reader: &LedgerReader,
    month: Selection,
    secret: &SecretKey,
    detail: UnfiledDetail,
) -> Result<SignedMonth, SignError> {
    let identity = reader.get_identity();
    let intervals = month.get_intervals(identity.schedule)?;
    let key = secret.derive_public_keys().signing;
    reader.check_integrity()?;
    if reader.get_signing_key().is_some_and(|stored| stored != key) {
        return Err(SignError::WrongKey(identity.site));
    }
    let v1_statement = build_v1_statement(reader, month, &intervals, &key)?;
    let entries = read_month_entries(reader, &intervals)?;
    let periods = list_period_statements(&entries, &intervals)?;
    let supplement = Supplement::read(reader, &intervals, &entries, v1_statement.as_ref(), detail)?;
    let v1_statement = v1_statement.filter(|_| supplement.migration.is_none());
    let has_content =
        !periods.is_empty() || supplement.end.is_some() || supplement.opening.is_some();
    let statement = MemberStatement {
        fleet_id: identity.fleet_id,
        site_id: identity.site,
        month: month.to_string(),
        periods,
        unfiled: None,
        supplement: Some(supplement),
    };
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
    let opening = reader.read_opening_entry()?;
    let opening_interval = opening.as_ref().map(|opening| opening.interval);
    // A site that migrates late may have saved records since. They belong with its opening balance.
    let last_interval = match opening_interval {
        Some(interval) if interval < *intervals.start() => return Ok(None),
        Some(interval) if interval <= *intervals.end() => Interval::MAX,
        _ => *intervals.end(),
    };
    let lacks_opening = is_migrated && opening_interval.is_none();
    let view = reader.read_v1_view(&(*intervals.start()..=last_interval))?;
    let Some(view) = view.filter(|view| !(lacks_opening && view.is_empty())) else {
        return Ok(None);
    };
    // A link's newest record may be in the opening balance too, which a later month pays.
    if reader.read_recovered_peers()?.is_some()
        && last_interval != Interval::MAX
        && view.get_summary().get_saved_interval() <= Some(last_interval)
    {
        let state = opening.map(|opening| MigrationState::read(reader, &opening));
        if matches!(state.transpose()?, None | Some(MigrationState::Incomplete)) {
            return Err(SignError::UnconfirmedRecovery(month));
        }
    }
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
    let mut statement = MonthlyStatement::new(&view, month, *intervals.end());
    // The opening receipt has taken over whatever was unsaved.
    statement.is_final |= opening_interval > Some(*intervals.end())
        && find_migration_problem(reader, intervals)?.is_none();
    Ok(Some(statement))
}

/// A period belongs to the month in which it starts, and may end in a later one.
fn read_month_entries(
    reader: &LedgerReader,
    intervals: &RangeInclusive<Interval>,
) -> Result<Vec<OpenedEntry>, LedgerError> {
    let mut entries = reader.read_entries(intervals)?;
    let last_header = entries
        .last()
        .and_then(|opened| opened.entry.headers.last());
    if last_header.is_some_and(|header| !header.value.is_period_end) {
        entries = reader.read_entries(&(*intervals.start()..=Interval::MAX))?;
    }
    Ok(entries)
}

fn list_period_statements(
    entries: &[OpenedEntry],
    intervals: &RangeInclusive<Interval>,
) -> Result<Vec<PeriodStatement>, SignError> {
    let mut periods = BTreeMap::<Period, Vec<&OpenedEntry>>::new();
    for opened in entries {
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
