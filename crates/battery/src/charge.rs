//! The true charge level and the secret offset that hides it from the mesh.

use nexbridge_types::battery::MAX_CHARGE_OFFSET_PERCENT;
use nexbridge_types::{OffsetCharge, SecretKey};
use std::fmt;

/// A battery's real state of charge. It implements neither `Serialize` nor `Display`.
///
/// ```compile_fail
/// println!("{}", nexbridge_battery::TrueCharge::from_percent(50.0));
/// ```
///
/// ```compile_fail
/// fn require_serialize(_: impl serde::Serialize) {}
/// require_serialize(nexbridge_battery::TrueCharge::from_percent(50.0));
/// ```
#[derive(Clone, Copy, PartialEq)]
pub struct TrueCharge(f64);

impl TrueCharge {
    pub const fn from_percent(percent: f64) -> Self {
        Self(percent)
    }

    /// From 0 to 100. For the battery simulator's traces and the owner's `site probe` only.
    pub const fn expose_percent(self) -> f64 {
        self.0
    }
}

impl fmt::Debug for TrueCharge {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("TrueCharge(..)")
    }
}

/// A reading in whole points reveals the offset modulo 1. With no offset below this magnitude, that
/// always leaves two candidates. See `journal/charge-offset.md`.
const MIN_CHARGE_OFFSET_PERCENT: f64 = 1.0 - MAX_CHARGE_OFFSET_PERCENT;

/// A site's fixed secret charge offset: a random sign and a uniform magnitude of 0.25 to 0.75 points.
#[derive(Clone, Copy)]
pub struct ChargeOffset(f64);

impl ChargeOffset {
    /// For the owner's own commands, which run without the mesh.
    pub(crate) const ZERO: Self = Self(0.0);

    /// Returns the offset of a site whose first key is `secret`.
    pub fn from_secret(secret: &SecretKey) -> Self {
        Self::from_seed(Self::derive_seed(secret))
    }

    pub fn derive_seed(secret: &SecretKey) -> [u8; 32] {
        secret.derive_secret("nexbridge v1 charge offset")
    }

    /// A site must keep one `seed`, or averaging removes the offset.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        let [a, b, c, d, sign, ..] = seed;
        let fraction = f64::from(u32::from_le_bytes([a, b, c, d])) / f64::from(u32::MAX);
        let magnitude = MIN_CHARGE_OFFSET_PERCENT
            + fraction * (MAX_CHARGE_OFFSET_PERCENT - MIN_CHARGE_OFFSET_PERCENT);
        Self(if sign & 1 == 0 { magnitude } else { -magnitude })
    }

    pub fn apply(self, charge: TrueCharge) -> OffsetCharge {
        OffsetCharge::from_percent(charge.0 + self.0)
    }
}

impl fmt::Debug for ChargeOffset {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("ChargeOffset(..)")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn offsets_are_uniform_between_the_bounds() {
        let mut histogram = [0; 6];
        for index in 0..8_000_u16 {
            let mut bytes = [0; 32];
            bytes[..2].copy_from_slice(&index.to_le_bytes());
            let offset = ChargeOffset::from_secret(&SecretKey::from_bytes(bytes));
            let percent = offset.apply(TrueCharge::from_percent(50.0)).get_percent();
            assert!((49.25..=50.75).contains(&percent));
            histogram[((percent - 49.25) / 0.25) as usize] += 1;
        }
        let [a, b, center_low, center_high, c, d] = histogram;
        assert_eq!((center_low, center_high), (0, 0));
        assert!(
            [a, b, c, d]
                .iter()
                .all(|count| (1_850..2_150).contains(count)),
            "{histogram:?}"
        );
    }

    /// A site that loses its key and both copies of its seeds draws a second offset, and the totals show the difference.
    #[test]
    #[should_panic(expected = "the difference gives the offset")]
    fn known_issue_second_offset_keeps_the_error_bound() {
        const SITE_COUNT: u8 = 128;
        let squared_errors = (0..SITE_COUNT).map(|index| {
            let [old, new] = [index, index + SITE_COUNT]
                .map(|byte| ChargeOffset::from_secret(&SecretKey::from_bytes([byte; 32])).0);
            let estimate = (new - old) / 2.0;
            (estimate - new).powi(2)
        });
        let error_points = (squared_errors.sum::<f64>() / f64::from(SITE_COUNT)).sqrt();
        assert!(
            error_points >= 0.5,
            "the difference gives the offset to {error_points} points"
        );
    }

    #[test]
    fn debug_output_contains_no_value() {
        let offset = ChargeOffset::from_secret(&SecretKey::from_bytes([1; 32]));
        let output = format!("{:?} {offset:?}", TrueCharge::from_percent(42.0));
        assert_eq!(output, "TrueCharge(..) ChargeOffset(..)");
    }
}
