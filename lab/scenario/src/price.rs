//! `prices.csv`.

use nexbridge_tables::error::FileError;
use nexbridge_tables::input::read_time_series;
use nexbridge_tables::table::{format_number, write_table};
use nexbridge_types::manifest::MAX_PRICE_MICROS_PER_KWH;
use std::path::Path;

const COLUMNS: [&str; 2] = ["time_s", "price_per_mwh"];
/// Millionths of the currency unit per kWh in a price of 1 per MWh.
const MICROS_PER_KWH_SCALE: f64 = 1e3;

/// It holds for the intervals that start at `time_s` or later, until the next row.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct PriceRow {
    pub time_s: f64,
    pub price_micros_per_kwh: i64,
}

/// Returns the prices sorted by time.
pub fn read_prices(path: &Path) -> Result<Vec<PriceRow>, FileError> {
    let max_price_per_mwh = MAX_PRICE_MICROS_PER_KWH as f64 / MICROS_PER_KWH_SCALE;
    let series = read_time_series(path, COLUMNS[1], max_price_per_mwh)?;
    let rows = series.into_iter().map(|(time_s, price_per_mwh)| PriceRow {
        time_s,
        price_micros_per_kwh: (price_per_mwh * MICROS_PER_KWH_SCALE).round() as i64,
    });
    Ok(rows.collect())
}

pub fn write_prices(path: &Path, prices: &[PriceRow]) -> Result<(), FileError> {
    let rows = prices.iter().map(|row| {
        [
            row.time_s,
            row.price_micros_per_kwh as f64 / MICROS_PER_KWH_SCALE,
        ]
        .map(format_number)
    });
    write_table(path, COLUMNS, rows)
}
