//! Rounds and formats amounts. Everything else keeps them exact.

use derive_more::{Add, AddAssign, Neg, Sub, Sum};
use nexbridge_settlement::{Amount, Price};
use serde::{Serialize, Serializer};
use std::fmt;

pub(crate) const PICOS_PER_NANO: i128 = 1_000;
const PICOS_PER_CENT: i128 = Amount::PICOS_PER_CURRENCY_UNIT / 100;

/// Rounds half away from zero, so that opposite amounts stay opposite.
pub(crate) fn divide_rounding(value: i128, divisor: i128) -> i128 {
    (value + value.signum() * (divisor / 2)) / divisor
}

/// Formats `value / 10^decimal_count`.
fn format_decimal(value: i128, decimal_count: usize) -> String {
    let sign = if value < 0 { "-" } else { "" };
    let scale = 10i128.pow(decimal_count as u32);
    let (integer, fraction) = (value.abs() / scale, value.abs() % scale);
    format!("{sign}{integer}.{fraction:0decimal_count$}")
}

/// To the watt-hour.
pub(crate) fn format_kwh(energy_mwh: i64) -> String {
    let energy_wh = divide_rounding(energy_mwh.into(), Amount::MWH_PER_WH.into());
    format_decimal(energy_wh, 3)
}

/// With four decimals, because one interval is often worth less than a cent.
pub(crate) fn format_fine_money(money_picos: i128) -> String {
    format_decimal(divide_rounding(money_picos, PICOS_PER_CENT / 100), 4)
}

/// In currency units per kWh, with two to six decimals.
pub(crate) fn format_price(price: Price) -> String {
    let text = format_decimal(price.0.into(), 6);
    let (required, optional) = text.split_at(text.len() - 4);
    required.to_owned() + optional.trim_end_matches('0')
}

/// Hundredths of the currency unit. It is written as text such as `-0.20`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Add, AddAssign, Sub, Neg, Sum)]
pub struct Cents(pub i128);

impl Cents {
    pub const ZERO: Self = Self(0);
    pub const MAX_CURRENCY_UNITS: f64 = 1e13;

    pub fn from_picos(money_picos: i128) -> Self {
        Self(divide_rounding(money_picos, PICOS_PER_CENT))
    }

    /// Returns `None` beyond the range in which `amount` tells cents apart.
    pub fn from_currency_units(amount: f64) -> Option<Self> {
        (amount.abs() <= Self::MAX_CURRENCY_UNITS).then(|| Self((amount * 100.0).round() as i128))
    }

    pub fn to_picos(self) -> i128 {
        self.0 * PICOS_PER_CENT
    }
}

impl fmt::Display for Cents {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&format_decimal(self.0, 2))
    }
}

impl Serialize for Cents {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

/// Divides `total` in proportion to `weights`, or equally if all are zero. The parts sum to `total`.
pub(crate) fn divide_by_weight(total: i128, weights: &[u64]) -> Vec<i128> {
    assert!(!weights.is_empty(), "there are no weights");
    let total_weight: i128 = weights.iter().copied().map(i128::from).sum();
    if total_weight == 0 {
        return divide_by_weight(total, &vec![1; weights.len()]);
    }
    // Splitting `total` keeps the products within 128 bits.
    let (quotient, remainder) = (total / total_weight, total % total_weight);
    let (mut cumulative_weight, mut assigned) = (0, 0);
    let compute_part = |weight: &u64| {
        cumulative_weight += i128::from(*weight);
        let cumulative =
            quotient * cumulative_weight + remainder * cumulative_weight / total_weight;
        cumulative - std::mem::replace(&mut assigned, cumulative)
    };
    weights.iter().map(compute_part).collect()
}

/// Rounds amounts whose sum is a whole number of cents so that it stays the same: the largest
/// remainders are rounded up, and the others down.
pub(crate) fn round_keeping_sum(amounts_picos: &[i128]) -> Vec<Cents> {
    let get_remainder = |picos: &i128| picos.rem_euclid(PICOS_PER_CENT);
    let remainder_sum: i128 = amounts_picos.iter().map(get_remainder).sum();
    assert_eq!(remainder_sum % PICOS_PER_CENT, 0, "the sum has a fraction");
    let round_down = |picos: &i128| Cents(picos.div_euclid(PICOS_PER_CENT));
    let mut rounded: Vec<_> = amounts_picos.iter().map(round_down).collect();
    let mut indexes: Vec<_> = (0..rounded.len()).collect();
    indexes.sort_by_key(|&index| -get_remainder(&amounts_picos[index]));
    for &index in &indexes[..(remainder_sum / PICOS_PER_CENT) as usize] {
        rounded[index] += Cents(1);
    }
    rounded
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use proptest::test_runner::{Config, RngSeed};

    #[test]
    fn amounts_are_formatted_with_their_sign() {
        assert_eq!(Cents::from_picos(-5_000_000_000).to_string(), "-0.01");
        assert_eq!(Cents::from_picos(-4_999_999_999).to_string(), "0.00");
        assert_eq!(format_kwh(-1_234_500), "-1.235");
        assert_eq!(format_price(Price(100_000)), "0.10");
        assert_eq!(format_price(Price(-12_340)), "-0.01234");
    }

    proptest! {
        #![proptest_config(Config { rng_seed: RngSeed::Fixed(1), ..Config::default() })]

        #[test]
        fn rounded_parts_keep_the_total_and_miss_by_less_than_a_cent(
            total in -1_000_000_000_000i128..1_000_000_000_000,
            weights in prop::collection::vec(0..40_000_000u64, 0..40),
        ) {
            let weights = [weights, vec![1]].concat();
            let rounded = round_keeping_sum(&divide_by_weight(Cents(total).to_picos(), &weights));
            prop_assert_eq!(rounded.iter().copied().sum::<Cents>(), Cents(total));
            let total_weight = i128::from(weights.iter().sum::<u64>());
            for (part, weight) in rounded.iter().zip(weights) {
                prop_assert!((part.0 * total_weight - total * i128::from(weight)).abs() < total_weight);
            }
        }
    }
}
