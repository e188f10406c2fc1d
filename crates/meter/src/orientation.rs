//! Finds out whether the registers of a meter with a negated power are reversed too, as behind reversed current transformers.
//!
//! However late a register is, it cannot count energy that has not moved. So the first sustained movement decides.

use super::charge::ChargeChange;
use super::estimate::Estimate;
use super::motion::Motion;
use super::{Limits, MaskedCharge, Orientation};

const MAX_REGISTER_DELAY_S: i64 = 60;

#[derive(Clone, Copy, Default)]
pub(super) struct OrientationTest {
    /// The device's registers and the charge level at the start of the test.
    start_wh: [i64; 2],
    start_charge: MaskedCharge,
    estimates: [Estimate; 2],
    /// Whether the battery may have moved before the start, which late registers count after it.
    has_history: bool,
}

impl OrientationTest {
    pub fn new(start_wh: [i64; 2], start_charge: MaskedCharge) -> Self {
        Self {
            start_wh,
            start_charge,
            ..Self::default()
        }
    }

    /// Returns the orientation once `values_wh`, which end `motion`, fit only one.
    pub fn add_values(
        &mut self,
        motion: &Motion,
        values_wh: [i64; 2],
        (charge, charge_step): (MaskedCharge, u32),
        limits: Limits,
    ) -> Option<Orientation> {
        (0..2).for_each(|index| self.estimates[index] += motion.estimates[index]);
        let counts_wh = [0, 1].map(|index| values_wh[index] - self.start_wh[index]);
        let late_wh = limits.rating_w * MAX_REGISTER_DELAY_S / 3_600 * i64::from(self.has_history);
        let margin_wh = late_wh + limits.get_delay_tolerance_wh();
        let [fits_direct, fits_exchanged] = [0, 1].map(|rotation| {
            (0..2).all(|index| {
                let max_wh = *self.estimates[(index + rotation) % 2].get_range_wh().end();
                (0..=max_wh + margin_wh).contains(&counts_wh[index])
            })
        });
        if !motion.is_observed || !fits_direct && !fits_exchanged {
            *self = Self {
                has_history: self.has_history || !motion.is_observed && motion.elapsed_ms > 0,
                ..Self::new(values_wh, charge)
            };
            return None;
        }
        if !fits_exchanged {
            return Some(Orientation::Direct);
        }
        // A power that is frozen or has the wrong sign fits exchanged registers too.
        let change = ChargeChange::new(self.start_charge, charge, charge_step, limits)?;
        let net_wh = (counts_wh[1] - counts_wh[0]) as f64;
        let matches_power = (0..2).all(|index| {
            let range_wh = self.estimates[1 - index].get_range_wh();
            let nearest_wh = counts_wh[index].clamp(*range_wh.start(), *range_wh.end());
            (counts_wh[index] - nearest_wh).abs() <= limits.get_tolerance_wh()
        });
        let is_confirmed = matches_power
            && change.decrease_wh / net_wh > 0.5
            && change.decrease_wh.abs() < 1.5 * net_wh.abs() + change.step_wh;
        (!fits_direct && is_confirmed).then_some(Orientation::Exchanged)
    }
}
