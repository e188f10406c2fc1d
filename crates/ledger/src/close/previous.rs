//! Reads the output of an earlier close, as a spreadsheet may have saved it.

use super::{Basis, Scope};
use crate::money::Cents;
use nexbridge_tables::table::{Columns, read_columns};
use nexbridge_tables::{FileError, MAX_SITE_COUNT};
use nexbridge_types::NodeId;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

#[derive(Debug, thiserror::Error)]
pub enum PreviousError {
    #[error(transparent)]
    File(#[from] FileError),
    #[error("{path}: rows are missing, because `position` and `pool_share` sum to {1} instead of 0; to state other payments, delete the column `scope`", path = .0.display())]
    Incomplete(PathBuf, Cents),
}

/// What an earlier close has settled with one member.
#[derive(Clone, Copy, Debug, Default)]
pub struct PreviousAmount {
    pub total: Cents,
    pub position: Option<Cents>,
    /// The part of `total` that is from the pool.
    pub pool_share: Cents,
    /// Releases 0.1.0 and 0.2.0 wrote none.
    pub scope: Option<Scope>,
    /// The evidence on which `position` rests.
    pub basis: Basis,
}

/// For an output without `scope`. A missing member's position is only its share, unless it is kept.
fn infer_basis(status: &str, max_owed: Option<f64>, may_be_kept: bool) -> Basis {
    match status.to_ascii_lowercase().as_str() {
        "missing" if !may_be_kept => Basis::UNSTATED,
        "final" if max_owed == Some(0.0) => Basis::Complete,
        status => Basis::Unknown {
            is_partial: status == "provisional" && max_owed > Some(0.0),
        },
    }
}

pub fn read_previous_amounts(
    path: &Path,
) -> Result<BTreeMap<NodeId, PreviousAmount>, PreviousError> {
    let mut amounts = BTreeMap::new();
    let mut balance = Cents::ZERO;
    let columns = Columns {
        required: &["site_id", "amount"],
        optional: &[
            "position",
            "pool_share",
            "scope",
            "status",
            "max_owed",
            "previous",
        ],
    };
    read_columns(path, columns, MAX_SITE_COUNT + 1, |row| {
        let range = -Cents::MAX_CURRENCY_UNITS..=Cents::MAX_CURRENCY_UNITS;
        let to_cents = |units| Cents::from_currency_units(units).expect("the amount is in range");
        let parse_scope = |text| {
            Scope::parse_text(text)
                .ok_or_else(|| row.reject_value("scope", "is not what `ledger close` wrote"))
        };
        let scope_text = Some(row.get_text("scope")).filter(|text| !text.is_empty());
        let scope = scope_text.map(parse_scope).transpose()?;
        let max_owed = row.get_optional_number("max_owed", 0.0..=f64::MAX)?;
        let may_be_kept = row.get_optional_number("previous", range.clone())? != Some(0.0);
        let amount = PreviousAmount {
            scope,
            basis: scope.map_or_else(
                || infer_basis(row.get_text("status"), max_owed, may_be_kept),
                |scope| scope.basis,
            ),
            total: to_cents(row.get_number("amount", range.clone())?),
            position: row
                .get_optional_number("position", range.clone())?
                .map(to_cents),
            pool_share: (row.get_optional_number("pool_share", range)?)
                .map_or(Cents::ZERO, to_cents),
        };
        let is_pool = row.get_text("site_id").eq_ignore_ascii_case("pool");
        if amount.scope.is_some() {
            balance += amount.position.unwrap_or_default() + amount.pool_share;
        } else if row.get_column_names().iter().any(|name| name == "scope") {
            return Err(row.reject_value(
                "scope",
                "is missing, so the file is truncated; to state other payments, delete that column",
            ));
        }
        if is_pool {
            return Ok(());
        }
        match amounts.insert(row.get_site_id("site_id")?, amount) {
            Some(_) => Err(row.reject_value("site_id", "occurs twice")),
            None => Ok(()),
        }
    })?;
    if amounts.is_empty() {
        return Err(FileError::new(path, "the file lists no member, so it is truncated").into());
    }
    if balance != Cents::ZERO {
        return Err(PreviousError::Incomplete(path.to_owned(), balance));
    }
    Ok(amounts)
}
