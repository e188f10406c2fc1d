//! Prices as users type them, in currency units.

use anyhow::{Context, Result, ensure};
use nexbridge_types::manifest::MAX_PRICE_MICROS_PER_KWH;

/// Parses a price per kWh, such as `0.12` or `-0.005`, into millionths of the currency unit.
pub fn parse_price(text: &str) -> Result<i64> {
    let price_per_kwh = text
        .trim()
        .parse()
        .ok()
        .context("expected a number such as 0.12")?;
    convert_to_micros(price_per_kwh)
}

/// Rounds a price per kWh to millionths of the currency unit.
pub fn convert_to_micros(price_per_kwh: f64) -> Result<i64> {
    let micros = (price_per_kwh * 1e6).round();
    ensure!(
        micros.abs() <= MAX_PRICE_MICROS_PER_KWH as f64,
        "the price is {price_per_kwh} per kWh, expected a magnitude of at most {}",
        MAX_PRICE_MICROS_PER_KWH / 1_000_000
    );
    Ok(micros as i64)
}
