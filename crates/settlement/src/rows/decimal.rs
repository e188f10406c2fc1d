//! Exact decimal numbers in text.

use derive_more::{Add, AddAssign, Neg, Sub, SubAssign, Sum};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use std::fmt;
use std::str::FromStr;

/// A count of 10^-`DIGITS`. It is written without trailing zeros.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Add, AddAssign, Sub, SubAssign, Neg, Sum,
)]
pub struct Decimal<const DIGITS: usize>(pub i128);

impl<const DIGITS: usize> Decimal<DIGITS> {
    const SCALE: u128 = 10_u128.pow(DIGITS as u32);

    pub fn to_f64(self) -> f64 {
        self.0 as f64 / Self::SCALE as f64
    }
}

impl<const DIGITS: usize> fmt::Display for Decimal<DIGITS> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (sign, magnitude) = (if self.0 < 0 { "-" } else { "" }, self.0.unsigned_abs());
        let (whole, fraction) = (magnitude / Self::SCALE, magnitude % Self::SCALE);
        let text = format!("{sign}{whole}.{fraction:0DIGITS$}");
        formatter.write_str(text.trim_end_matches('0').trim_end_matches('.'))
    }
}

impl<const DIGITS: usize> FromStr for Decimal<DIGITS> {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
        (format!("{whole}{fraction:0<DIGITS$}").parse().ok())
            .filter(|_| fraction.len() <= DIGITS && text.ends_with(|c: char| c.is_ascii_digit()))
            .map(Self)
            .ok_or_else(|| format!("`{text}` is not a number with at most {DIGITS} decimals"))
    }
}

impl<const DIGITS: usize> Serialize for Decimal<DIGITS> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de, const DIGITS: usize> Deserialize<'de> for Decimal<DIGITS> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        (String::deserialize(deserializer)?.parse()).map_err(de::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_is_exact() {
        for (count, text) in [(0, "0"), (-1, "-0.001"), (10_000, "10"), (-1_050, "-1.05")] {
            assert_eq!(Decimal::<3>(count).to_string(), text);
            assert_eq!(text.parse(), Ok(Decimal::<3>(count)));
        }
        for text in ["", "-", "1.0001", "1.-5", "1e3"] {
            assert!(text.parse::<Decimal<3>>().is_err(), "{text}");
        }
    }
}
