//! Reads the output of an earlier close, as a spreadsheet may have saved it.

use crate::money::Cents;
use nexbridge_tables::table::read_table;
use nexbridge_tables::{FileError, MAX_SITE_COUNT};
use nexbridge_types::NodeId;
use std::collections::BTreeMap;
use std::path::Path;

pub fn read_previous_amounts(path: &Path) -> Result<BTreeMap<NodeId, Cents>, FileError> {
    let mut amounts = BTreeMap::new();
    read_table(path, &["site_id", "amount"], MAX_SITE_COUNT + 1, |row| {
        if row.get_text("site_id").eq_ignore_ascii_case("pool") {
            return Ok(());
        }
        let range = -Cents::MAX_CURRENCY_UNITS..=Cents::MAX_CURRENCY_UNITS;
        let amount = Cents::from_currency_units(row.get_number("amount", range)?);
        let amount = amount.expect("the amount is in range");
        match amounts.insert(row.get_site_id("site_id")?, amount) {
            Some(_) => Err(row.reject_value("site_id", "occurs twice")),
            None => Ok(()),
        }
    })?;
    Ok(amounts)
}
