//! Reads the output of an earlier close, as a spreadsheet may have saved it.

use super::Scope;
use crate::money::Cents;
use nexbridge_tables::table::{Columns, read_columns};
use nexbridge_tables::{FileError, MAX_SITE_COUNT};
use nexbridge_types::NodeId;
use std::collections::BTreeMap;
use std::path::Path;

/// What an earlier close has settled with one member.
#[derive(Clone, Copy, Debug, Default)]
pub struct PreviousAmount {
    pub total: Cents,
    pub position: Option<Cents>,
    /// The part of `total` that is from the pool.
    pub pool_share: Cents,
    /// Releases 0.1.0 and 0.2.0 wrote none.
    pub scope: Option<Scope>,
    /// Whether `position` lacks the end of a period of `scope`.
    pub is_partial: bool,
}

pub fn read_previous_amounts(path: &Path) -> Result<BTreeMap<NodeId, PreviousAmount>, FileError> {
    let mut amounts = BTreeMap::new();
    let columns = Columns {
        required: &["site_id", "amount"],
        optional: &["position", "pool_share", "scope", "status", "max_owed"],
    };
    read_columns(path, columns, MAX_SITE_COUNT + 1, |row| {
        if row.get_text("site_id").eq_ignore_ascii_case("pool") {
            return Ok(());
        }
        let range = -Cents::MAX_CURRENCY_UNITS..=Cents::MAX_CURRENCY_UNITS;
        let to_cents = |units| Cents::from_currency_units(units).expect("the amount is in range");
        let parse_scope = |text| {
            Scope::parse_text(text)
                .ok_or_else(|| row.reject_value("scope", "is not what `ledger close` wrote"))
        };
        let scope_text = Some(row.get_text("scope")).filter(|text| !text.is_empty());
        let scope = scope_text.map(parse_scope).transpose()?;
        let may_owe = (row.get_optional_number("max_owed", 0.0..=f64::MAX)?) > Some(0.0);
        let amount = PreviousAmount {
            scope,
            is_partial: scope.is_some_and(|scope| scope.is_open || scope.is_partial)
                || (may_owe && row.get_text("status").eq_ignore_ascii_case("provisional")),
            total: to_cents(row.get_number("amount", range.clone())?),
            position: row
                .get_optional_number("position", range.clone())?
                .map(to_cents),
            pool_share: (row.get_optional_number("pool_share", range)?)
                .map_or(Cents::ZERO, to_cents),
        };
        match amounts.insert(row.get_site_id("site_id")?, amount) {
            Some(_) => Err(row.reject_value("site_id", "occurs twice")),
            None => Ok(()),
        }
    })?;
    Ok(amounts)
}
