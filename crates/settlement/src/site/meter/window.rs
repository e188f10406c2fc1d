//! Compares the registers with the power readings and the charge level over many readings.
//!
//! A register that counts at a wrong rate passes every check of a single reading. It is overruled if
//! the rating cannot explain its count, or if the power readings and the charge level agree against it.

use super::Limits;
use super::charge::ChargeChange;
use super::estimate::Estimate;
use super::register::Register;
use crate::MaskedCharge;

/// A window ends after this many times the tolerance, unless a count fits only thanks to that tolerance.
const TOLERANCE_COUNT: i64 = 8;
const MAX_SIZE_FACTOR: i64 = 16;
/// A verdict is final after this many checks, because a single value may be stale.
const MIN_FAILED_CHECK_COUNT: u32 = 3;

/// Each array is of the discharge register and the charge register.
#[derive(Clone)]
pub(super) struct Window {
    start_registers: [Register; 2],
    pub start_charge: MaskedCharge,
    /// The energy that is billed before this window.
    start_totals_wh: [i64; 2],
    elapsed_ms: u64,
    estimates: [Estimate; 2],
    /// The consecutive checks in which a count has not fit the power readings.
    failed_check_count: u32,
    /// The verdicts before this window, and including it.
    was_miscounting: [bool; 2],
    pub is_miscounting: [bool; 2],
    /// A billed count does not fit the power readings, and the charge level does not confirm it.
    pub is_unconfirmed: bool,
}

impl Window {
    pub fn new(
        registers: &[Register; 2],
        charge: MaskedCharge,
        totals_wh: [i64; 2],
        is_miscounting: [bool; 2],
    ) -> Self {
        Self {
            start_registers: *registers,
            start_charge: charge,
            start_totals_wh: totals_wh,
            elapsed_ms: 0,
            estimates: Default::default(),
            failed_check_count: 0,
            was_miscounting: is_miscounting,
            is_miscounting,
            is_unconfirmed: false,
        }
    }

    pub fn advance(&mut self, elapsed_ms: u64, estimates: [Estimate; 2]) {
        self.elapsed_ms += elapsed_ms;
        (self.estimates.iter_mut().zip(estimates)).for_each(|(sum, estimate)| *sum += estimate);
    }

    fn get_counts_wh(&self, registers: &[Register; 2]) -> [i64; 2] {
        [0, 1].map(|index| {
            registers[index].get_total_wh() - self.start_registers[index].get_total_wh()
        })
    }

    fn get_likely_wh(&self) -> [i64; 2] {
        self.estimates.map(Estimate::get_likely_wh)
    }

    /// Returns the billed energy since the meter's baseline.
    pub fn get_totals_wh(&self, registers: &[Register; 2]) -> [i64; 2] {
        let sources_wh = [self.get_counts_wh(registers), self.get_likely_wh()];
        [0, 1].map(|index| {
            self.start_totals_wh[index] + sources_wh[usize::from(self.is_miscounting[index])][index]
        })
    }

    /// Whether the power readings allow `counts_wh`, which may include energy from before the window.
    fn check_counts(&self, counts_wh: [i64; 2], limits: Limits) -> [bool; 2] {
        [0, 1].map(|index| {
            let pending_wh = self.start_registers[index].get_pending_range_wh();
            let excess_wh = self.estimates[index].compute_excess_wh(counts_wh[index], limits);
            pending_wh.contains(&excess_wh)
        })
    }

    /// Returns the totals if the power readings explain the count to `values_wh` only with the two
    /// registers exchanged. `change` is that of the charge level in this window.
    pub fn find_reversed_totals_wh(
        &self,
        values_wh: [i64; 2],
        change: &ChargeChange,
        limits: Limits,
    ) -> Option<[i64; 2]> {
        let counts_wh =
            [0, 1].map(|index| values_wh[index] - self.start_registers[index].get_valid_value_wh());
        let is_reversed = (0..2).all(|index| {
            let compute_excess_wh =
                |count_wh| self.estimates[index].compute_excess_wh(count_wh, limits);
            compute_excess_wh(counts_wh[index]) != 0 && compute_excess_wh(counts_wh[1 - index]) == 0
        });
        (is_reversed && !change.opposes_increases(self.get_likely_wh()))
            .then(|| [0, 1].map(|index| self.start_totals_wh[index] + counts_wh[1 - index]))
    }

    /// No power readings cover a gap, so even a miscounting register is billed if the level confirms it.
    pub fn check_gap(&mut self, registers: &[Register; 2], change: &ChargeChange, limits: Limits) {
        let (counts_wh, likely_wh) = (self.get_counts_wh(registers), self.get_likely_wh());
        if change.confirm_increases(counts_wh, limits) == Some(true)
            && change.compute_max_error_wh(counts_wh) < change.compute_max_error_wh(likely_wh)
        {
            self.is_miscounting = [false; 2];
        }
    }

    /// Updates the verdicts, and returns whether the window has shown all that it can.
    pub fn check_registers(
        &mut self,
        registers: &[Register; 2],
        change: Option<&ChargeChange>,
        limits: Limits,
    ) -> bool {
        let (counts_wh, likely_wh) = (self.get_counts_wh(registers), self.get_likely_wh());
        let fits_power = self.check_counts(counts_wh, limits);
        let size_wh = TOLERANCE_COUNT * limits.get_tolerance_wh();
        self.failed_check_count = if fits_power == [true; 2] {
            0
        } else {
            self.failed_check_count.saturating_add(1)
        };
        let mut is_decided = !(1..MIN_FAILED_CHECK_COUNT).contains(&self.failed_check_count);
        let is_failure_lasting = self.failed_check_count >= MIN_FAILED_CHECK_COUNT;
        self.is_unconfirmed = false;
        for index in 0..2 {
            if fits_power[index] {
                // The tolerance is constant, so a longer window shows a rate that is only a little off.
                is_decided &= 2 * likely_wh[index] < size_wh
                    || likely_wh[index] >= MAX_SIZE_FACTOR * size_wh
                    || self.estimates[index]
                        .get_range_wh()
                        .contains(&counts_wh[index]);
                let has_recovered = !self.was_miscounting[index] || 2 * likely_wh[index] >= size_wh;
                self.is_miscounting[index] &= !has_recovered;
                continue;
            }
            let pending_wh = self.start_registers[index].get_pending_range_wh();
            let excess_wh =
                counts_wh[index] - counts_wh[index].clamp(*pending_wh.start(), *pending_wh.end());
            let is_impossible = excess_wh < -limits.get_resolution_wh()
                || !limits.is_plausible(excess_wh.max(0), self.elapsed_ms);
            let mut counted_wh = likely_wh;
            counted_wh[index] = counts_wh[index];
            let [is_power_right, is_count_right] = [likely_wh, counted_wh]
                .map(|wh| change.and_then(|change| change.confirm_increases(wh, limits)));
            self.is_miscounting[index] |= self.was_miscounting[index]
                || is_impossible
                || (is_power_right, is_count_right) == (Some(true), Some(false));
            self.is_unconfirmed |= is_failure_lasting && is_count_right != Some(true);
            is_decided &= self.is_miscounting[index] || is_power_right == Some(false);
        }
        is_decided
            && [counts_wh, likely_wh]
                .iter()
                .any(|wh| wh[0] + wh[1] >= size_wh)
    }
}
