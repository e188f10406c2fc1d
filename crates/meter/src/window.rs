//! Compares the registers with the power readings and the charge level over many readings.
//!
//! A register that counts at a wrong rate passes every check of a single reading. It is overruled if
//! the rating cannot explain its count, or if the power readings and the charge level agree against it.

use super::Limits;
use super::agreement::{Agreement, Dispute, Finding};
use super::backlog::MAX_LEVEL_DELAY_MS;
use super::charge::{ChargeChange, compute_decrease_wh};
use super::delay::DelayCheck;
use super::estimate::Estimate;
use super::motion::Motion;
use super::register::Register;
use crate::{MaskedCharge, MeterState};

/// A window ends after this many times the tolerance, unless a count fits only thanks to that tolerance.
const TOLERANCE_COUNT: i64 = 8;
const MAX_SIZE_FACTOR: i64 = 16;
/// A window with a failed check ends only after this many, because a single value may be stale.
const MIN_FAILED_CHECK_COUNT: u32 = 3;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Verdict {
    #[default]
    Counting,
    /// The register is overruled for as long as the power and the level agree with each other.
    Disputed,
    Miscounting,
}

/// What is billed in addition to the count of a register, because of earlier windows.
#[derive(Clone, Copy, Default)]
struct Correction {
    final_wh: i64,
    /// The disputed energy from before and after the last [`Finding::PowerChanged`].
    older_wh: i64,
    newer_wh: i64,
}

impl Correction {
    fn get_sum_wh(self) -> i64 {
        self.final_wh + self.older_wh + self.newer_wh
    }
}

/// The start of the first disputed window. A late level may yet side with the counts since then.
#[derive(Clone, Copy)]
struct Review {
    start_charge: MaskedCharge,
    start_totals_wh: [i64; 2],
    start_corrections_wh: [i64; 2],
    remaining_ms: u64,
}

/// Each array is of the discharge register and the charge register.
#[derive(Clone)]
pub(super) struct Window {
    start_registers: [Register; 2],
    pub start_charge: MaskedCharge,
    /// The most that each register can have counted of the time before this window.
    max_catch_ups_wh: [i64; 2],
    /// Whether the level has failed to follow the power during the register's stall, so that the
    /// register may rightly withdraw all of its estimate.
    is_stall_doubtful: [bool; 2],
    elapsed_ms: u64,
    estimates: [Estimate; 2],
    level_decrease_wh: f64,
    /// What prompt registers have counted while the power was in the other direction.
    opposed_wh: i64,
    /// The consecutive checks in which a count has not fit the power readings.
    failed_check_count: u32,
    /// The verdicts before this window, and including it.
    earlier_verdicts: [Verdict; 2],
    verdicts: [Verdict; 2],
    corrections: [Correction; 2],
    agreement: Agreement,
    dispute: Dispute,
    review: Option<Review>,
    delay_check: DelayCheck,
    /// A billed count does not fit the power readings, and the charge level does not confirm it.
    pub is_unconfirmed: bool,
}

impl Window {
    /// `registers` must have totals of zero, and `totals_wh` is what was billed before.
    pub fn new(
        registers: &[Register; 2],
        charge: MaskedCharge,
        totals_wh: [i64; 2],
        state: MeterState,
    ) -> Self {
        let disputed_wh = state
            .disputed_wh
            .map(|wh| i64::from(i32::from_le_bytes(wh)));
        let verdicts =
            [0, 1].map(
                |index| match (state.is_miscounting[index], disputed_wh[index]) {
                    (false, _) => Verdict::Counting,
                    (true, 0) => Verdict::Miscounting,
                    (true, _) => Verdict::Disputed,
                },
            );
        Self {
            start_registers: *registers,
            start_charge: charge,
            max_catch_ups_wh: registers.map(|register| *register.get_pending_range_wh().end()),
            is_stall_doubtful: [false; 2],
            elapsed_ms: 0,
            estimates: Default::default(),
            level_decrease_wh: 0.0,
            opposed_wh: 0,
            failed_check_count: 0,
            earlier_verdicts: verdicts,
            verdicts,
            corrections: [0, 1].map(|index| Correction {
                final_wh: totals_wh[index] - disputed_wh[index],
                older_wh: 0,
                newer_wh: disputed_wh[index],
            }),
            agreement: Agreement::default(),
            dispute: Dispute::default(),
            review: None,
            delay_check: DelayCheck::default(),
            is_unconfirmed: false,
        }
    }

    /// Ends this window with its verdicts, and starts the next one.
    pub fn start_next(&mut self, registers: &[Register; 2], charge: MaskedCharge) {
        for (index, correction_wh) in self.compute_corrections_wh(registers).iter().enumerate() {
            let correction = &mut self.corrections[index];
            match self.verdicts[index] {
                Verdict::Disputed => correction.newer_wh += correction_wh,
                _ => correction.final_wh += correction_wh,
            }
        }
        if self.verdicts.contains(&Verdict::Disputed) {
            let (likely_wh, counts_wh) = (self.get_likely_wh(), self.get_counts_wh(registers));
            (self.dispute).add_window(self.level_decrease_wh, likely_wh, counts_wh);
        }
        (self.start_registers, self.start_charge) = (*registers, charge);
        self.max_catch_ups_wh = registers.map(|register| *register.get_pending_range_wh().end());
        (self.elapsed_ms, self.failed_check_count) = (0, 0);
        (self.estimates, self.level_decrease_wh, self.opposed_wh) = Default::default();
        self.earlier_verdicts = self.verdicts;
        self.is_stall_doubtful =
            [0, 1].map(|index| self.is_stall_doubtful[index] && registers[index].is_stalled());
        self.is_unconfirmed = false;
        self.delay_check.restart_comparison();
    }

    /// Call it after [`Self::start_next`] if the meter was replaced.
    pub fn clear_verdicts(&mut self) {
        (self.earlier_verdicts, self.verdicts) = Default::default();
    }

    /// `registers` have counted `counts_wh` during `motion`.
    pub fn advance(
        &mut self,
        motion: &Motion,
        registers: &[Register; 2],
        counts_wh: [i64; 2],
        charge: MaskedCharge,
        limits: Limits,
    ) {
        self.elapsed_ms += motion.elapsed_ms;
        self.level_decrease_wh += motion.level_decrease_wh;
        for (is_doubtful, register) in self.is_stall_doubtful.iter_mut().zip(registers) {
            *is_doubtful |= register.is_stalled() && self.agreement.is_refuted;
        }
        let offset_wh = limits.compute_offset_wh(motion.elapsed_ms);
        for (sum, estimate) in self.estimates.iter_mut().zip(motion.estimates) {
            *sum += estimate.widen_range(offset_wh);
        }
        self.opposed_wh += (motion.direction_index.map(|index| counts_wh[1 - index]))
            .filter(|wh| (0..=limits.get_tolerance_wh()).contains(wh))
            .unwrap_or(0);
        if motion.power_w.is_none() {
            self.delay_check = DelayCheck::default();
        }
        let likely_wh = self.get_likely_wh();
        let margin_wh =
            (0..2).map(|index| self.estimates[index].get_range_wh().end() - likely_wh[index]);
        self.delay_check.add_reading(
            motion.elapsed_ms,
            registers[0].get_total_wh() - registers[1].get_total_wh(),
            registers[0].get_counted_wh() - registers[1].get_counted_wh(),
            likely_wh[0] - likely_wh[1],
            margin_wh.max().unwrap_or(0) + limits.get_tolerance_wh(),
        );
        match self.agreement.add_motion(motion, limits) {
            Some(Finding::PowerChanged) => {
                for correction in &mut self.corrections {
                    correction.older_wh += std::mem::take(&mut correction.newer_wh);
                }
            }
            Some(Finding::Confirmed(calibration)) if self.dispute.favors_counts(calibration) => {
                self.revoke_disputes();
            }
            Some(Finding::Confirmed(_)) => {
                self.review = None;
                for (correction, verdict) in self.corrections.iter_mut().zip(&mut self.verdicts) {
                    if *verdict == Verdict::Disputed && correction.older_wh != 0 {
                        *verdict = Verdict::Miscounting;
                    }
                    correction.final_wh += std::mem::take(&mut correction.older_wh);
                }
                if (self.corrections.iter()).all(|correction| correction.newer_wh == 0) {
                    self.dispute = Dispute::default();
                }
            }
            Some(Finding::Refuted) => self.revoke_disputes(),
            None => self.review_disputes(motion.elapsed_ms, registers, charge, limits),
        }
    }

    /// Revokes the recent disputes if the level has come much closer to the counts than to the bill.
    fn review_disputes(
        &mut self,
        elapsed_ms: u64,
        registers: &[Register; 2],
        charge: MaskedCharge,
        limits: Limits,
    ) {
        self.review
            .take_if(|review| review.remaining_ms <= elapsed_ms);
        let Some(review) = &mut self.review else {
            return;
        };
        review.remaining_ms -= elapsed_ms;
        let review = *review;
        let open_wh = self.compute_corrections_wh(registers);
        let counts_wh =
            [0, 1].map(|index| registers[index].get_total_wh() - review.start_totals_wh[index]);
        let closed_wh = [0, 1]
            .map(|index| self.corrections[index].get_sum_wh() - review.start_corrections_wh[index]);
        let billed_wh = [0, 1].map(|index| counts_wh[index] + closed_wh[index] + open_wh[index]);
        let Some(change) = ChargeChange::new(review.start_charge, charge, 0, limits) else {
            return;
        };
        let [count_error_wh, billed_error_wh] =
            [counts_wh, billed_wh].map(|wh| (change.decrease_wh - compute_decrease_wh(wh)).abs());
        if 2.0 * count_error_wh + (limits.get_tolerance_wh() as f64) < billed_error_wh {
            for (correction, closed_wh) in self.corrections.iter_mut().zip(closed_wh) {
                correction.newer_wh -= closed_wh;
            }
            self.end_disputes();
        }
    }

    /// Bills the counts again wherever a verdict is not final.
    pub fn revoke_disputes(&mut self) {
        for correction in &mut self.corrections {
            (correction.older_wh, correction.newer_wh) = (0, 0);
        }
        self.end_disputes();
    }

    fn end_disputes(&mut self) {
        (self.review, self.dispute) = Default::default();
        for verdict in self.verdicts.iter_mut().chain(&mut self.earlier_verdicts) {
            if *verdict == Verdict::Disputed {
                *verdict = Verdict::Counting;
            }
        }
    }

    /// Whether the charge level follows the power readings, as far as is known.
    pub fn is_level_reliable(&self) -> bool {
        !self.agreement.is_refuted
    }

    pub fn list_overruled(&self) -> [bool; 2] {
        self.verdicts.map(|verdict| verdict != Verdict::Counting)
    }

    /// Returns what [`Self::revoke_disputes`] would withdraw.
    pub fn compute_disputed_wh(&self, registers: &[Register; 2]) -> [i64; 2] {
        let open_wh = self.compute_corrections_wh(registers);
        [0, 1].map(|index| {
            let is_disputed = self.verdicts[index] == Verdict::Disputed;
            self.corrections[index].older_wh
                + self.corrections[index].newer_wh
                + open_wh[index] * i64::from(is_disputed)
        })
    }

    fn get_counts_wh(&self, registers: &[Register; 2]) -> [i64; 2] {
        [0, 1].map(|index| {
            registers[index].get_total_wh() - self.start_registers[index].get_total_wh()
        })
    }

    fn get_likely_wh(&self) -> [i64; 2] {
        self.estimates.map(Estimate::get_likely_wh)
    }

    /// Returns what this window's verdicts add to the counts.
    fn compute_corrections_wh(&self, registers: &[Register; 2]) -> [i64; 2] {
        let (counts_wh, likely_wh) = (self.get_counts_wh(registers), self.get_likely_wh());
        let is_overruled = self.list_overruled();
        [0, 1].map(|index| (likely_wh[index] - counts_wh[index]) * i64::from(is_overruled[index]))
    }

    /// Returns the billed energy since the meter's baseline.
    pub fn get_totals_wh(&self, registers: &[Register; 2]) -> [i64; 2] {
        let corrections_wh = self.compute_corrections_wh(registers);
        [0, 1].map(|index| {
            registers[index].get_total_wh()
                + self.corrections[index].get_sum_wh()
                + corrections_wh[index]
        })
    }

    /// No power readings cover a gap, so even a miscounting register is billed if the level confirms it.
    pub fn check_gap(&mut self, registers: &[Register; 2], change: &ChargeChange, limits: Limits) {
        let (counts_wh, likely_wh) = (self.get_counts_wh(registers), self.get_likely_wh());
        if change.confirm_increases(counts_wh, limits) == Some(true)
            && change.compute_max_error_wh(counts_wh) < change.compute_max_error_wh(likely_wh)
        {
            self.verdicts = Default::default();
        }
    }

    /// Updates the verdicts, and returns whether the window has shown all that it can. A register that
    /// has not just changed may be stale, so `has_changed` selects those to judge.
    pub fn check_registers(
        &mut self,
        registers: &[Register; 2],
        has_changed: [bool; 2],
        change: Option<&ChargeChange>,
        limits: Limits,
    ) -> bool {
        let (counts_wh, likely_wh) = (self.get_counts_wh(registers), self.get_likely_wh());
        let excesses_wh =
            [0, 1].map(|index| self.estimates[index].compute_excess_wh(counts_wh[index], limits));
        let fits_power = [0, 1].map(|index| {
            let max_wh = &mut self.max_catch_ups_wh[index];
            if has_changed[index] {
                let pending_wh = *registers[index].get_pending_range_wh().end();
                *max_wh = (*max_wh).min((counts_wh[index] + pending_wh).max(0));
            }
            let start_register = &self.start_registers[index];
            let min_wh = if self.is_stall_doubtful[index] {
                -start_register.get_likely_wh()
            } else {
                *start_register.get_pending_range_wh().start()
            };
            (min_wh..=*max_wh).contains(&excesses_wh[index])
        });
        let size_wh = TOLERANCE_COUNT * limits.get_tolerance_wh();
        self.failed_check_count = if fits_power == [true; 2] {
            0
        } else {
            self.failed_check_count.saturating_add(1)
        };
        let [is_power_right, are_counts_right] = [likely_wh, counts_wh]
            .map(|wh| change.and_then(|change| change.confirm_increases(wh, limits)));
        let [count_decrease_wh, likely_decrease_wh] =
            [counts_wh, likely_wh].map(compute_decrease_wh);
        let is_power_refuted = (is_power_right, are_counts_right) == (Some(false), Some(true));
        if is_power_refuted {
            self.agreement.restart_comparison(true);
            self.revoke_disputes();
        }
        // A reversed meter or a power with the wrong sign is left to the orientation.
        let may_be_reversed =
            4.0 * self.opposed_wh as f64 > (count_decrease_wh - likely_decrease_wh).abs();
        let is_disputed = (is_power_right, are_counts_right) == (Some(true), Some(false))
            && self.is_level_reliable()
            && !self.delay_check.explains_counts()
            && !may_be_reversed
            && (count_decrease_wh - likely_decrease_wh).abs()
                > (2 * limits.level_step_wh + limits.get_tolerance_wh()) as f64;
        let mut is_decided = !(1..MIN_FAILED_CHECK_COUNT).contains(&self.failed_check_count);
        self.is_unconfirmed = self.failed_check_count >= MIN_FAILED_CHECK_COUNT
            && are_counts_right != Some(true)
            && !self.delay_check.is_power_late();
        for index in 0..2 {
            let earlier_verdict = self.earlier_verdicts[index];
            if fits_power[index] {
                // The tolerance is constant, so a longer window shows a rate that is only a little off.
                is_decided &= 2 * likely_wh[index] < size_wh
                    || likely_wh[index] >= MAX_SIZE_FACTOR * size_wh
                    || (self.estimates[index].get_range_wh()).contains(&counts_wh[index]);
                if earlier_verdict == Verdict::Counting || 2 * likely_wh[index] >= size_wh {
                    self.verdicts[index] = Verdict::Counting;
                }
                continue;
            }
            let verdict = if self.is_impossible(registers, index, limits) {
                Verdict::Miscounting
            } else if is_disputed && has_changed[index] {
                Verdict::Disputed
            } else {
                Verdict::Counting
            };
            self.verdicts[index] = if is_power_refuted {
                verdict
            } else {
                verdict.max(earlier_verdict).max(self.verdicts[index])
            };
            is_decided &= self.verdicts[index] != Verdict::Counting || !self.is_level_reliable();
        }
        if is_disputed && self.verdicts.contains(&Verdict::Disputed) {
            let review = self.review.get_or_insert(Review {
                start_charge: self.start_charge,
                start_totals_wh: self.start_registers.each_ref().map(Register::get_total_wh),
                start_corrections_wh: self.corrections.map(Correction::get_sum_wh),
                remaining_ms: 0,
            });
            review.remaining_ms = MAX_LEVEL_DELAY_MS;
        }
        is_decided
            && [counts_wh, likely_wh]
                .iter()
                .any(|wh| wh[0] + wh[1] >= size_wh)
    }

    /// Whether the register `index` has counted downward or beyond the rating.
    fn is_impossible(&self, registers: &[Register; 2], index: usize, limits: Limits) -> bool {
        let start_register = &self.start_registers[index];
        let count_wh = registers[index].get_counted_wh() - start_register.get_counted_wh();
        let excess_wh = count_wh - start_register.compute_max_backlog_wh(limits);
        count_wh < -limits.get_resolution_wh()
            || !limits.is_plausible(excess_wh.max(0), self.elapsed_ms)
    }
}
