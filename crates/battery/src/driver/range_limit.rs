//! Keeps the power within the range of a power register that would otherwise wrap.

use crate::Ratings;
use nexbridge_types::Power;

/// The rest of the range absorbs the inverter's gain error.
const USABLE_RANGE_PERCENT: i64 = 85;

#[derive(Default)]
pub(super) struct RangeLimit {
    first_range: Option<Power>,
    /// A device that has changed its scale factor is assumed to fit it to the power.
    is_scale_dynamic: bool,
}

impl RangeLimit {
    /// Lowers each of `ratings` that exceeds `range`. Returns `range` if it has lowered one.
    pub fn limit_ratings(&mut self, range: Option<Power>, ratings: &mut Ratings) -> Option<Power> {
        let range = range?;
        self.is_scale_dynamic |= *self.first_range.get_or_insert(range) != range;
        let mut exceeded_range = None;
        for rating in ratings
            .max_charge
            .iter_mut()
            .chain(&mut ratings.max_discharge)
        {
            if *rating > range && !self.is_scale_dynamic {
                *rating = Power(range.0 * USABLE_RANGE_PERCENT / 100);
                exceeded_range = Some(range);
            }
        }
        exceeded_range
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_narrow_register_limits_the_power_until_its_scale_factor_changes() {
        let mut limit = RangeLimit::default();
        let results = [30_000, 30_000, 3_000, 30_000].map(|range_w| {
            let mut ratings = Ratings {
                capacity: None,
                max_charge: Some(Power(30_000)),
                max_discharge: Some(Power(100_000)),
            };
            limit.limit_ratings(Some(Power(range_w)), &mut ratings);
            assert_eq!(ratings.max_charge, Some(Power(30_000)));
            ratings.max_discharge.unwrap().0
        });
        assert_eq!(results, [25_500, 25_500, 100_000, 100_000]);
    }
}
