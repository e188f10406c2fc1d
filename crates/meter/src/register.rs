//! Follows one cumulative register through stalls, glitches, resets, rollovers and replacements.

use super::Limits;
use super::backlog::Backlog;
use super::estimate::{Estimate, MAX_READING_GAP_MS};
use super::motion::Motion;
use crate::RegisterOutage;
use std::ops::RangeInclusive;

/// How long a register must stay consistent with a discontinuity before that is believed.
const CONFIRMATION_TIME_MS: u64 = 5_000;
/// A jump is believed after this many times the tolerance in energy, or after this long at a low power.
const JUMP_TOLERANCE_COUNT: i64 = 3;
const SLOW_JUMP_TIME_MS: u64 = 60_000;
pub(super) const BINARY_MODULUS_WH: i64 = 1 << 16;
/// The modulus of a binary or decimal register is a multiple of one of these.
const MODULI_WH: [i64; 2] = [BINARY_MODULUS_WH, 100_000];
/// A jump passes for a rollover by chance in the ratio of the possible energy to the register's span.
const MIN_SPAN_RATIO: i64 = 64;

/// A value, and what has happened since it was read.
#[derive(Clone, Copy)]
struct Anchor {
    value_wh: i64,
    /// The energy from the meter's baseline to `value_wh`.
    total_wh: i64,
    elapsed_ms: u64,
    estimate: Estimate,
}

impl Anchor {
    /// Returns the anchor of `value_wh`, which follows this one by `increase_wh` of energy.
    fn build_successor(&self, value_wh: i64, increase_wh: i64) -> Self {
        Self {
            value_wh,
            total_wh: self.total_wh + increase_wh,
            elapsed_ms: 0,
            estimate: Estimate::default(),
        }
    }

    fn count_to(&mut self, value_wh: i64) {
        *self = self.build_successor(value_wh, value_wh - self.value_wh);
    }

    fn advance(&mut self, elapsed_ms: u64, estimate: Estimate) {
        self.elapsed_ms += elapsed_ms;
        self.estimate += estimate;
    }

    /// Whether the rating allows a count up to `value_wh`.
    fn can_reach(&self, value_wh: i64, limits: Limits) -> bool {
        limits.is_plausible(value_wh - self.value_wh, self.elapsed_ms)
    }

    /// Whether the power readings allow a count of `increase_wh`.
    fn can_count(&self, increase_wh: i64, limits: Limits) -> bool {
        let max_wh = self.estimate.get_range_wh().end() + limits.get_sampling_error_wh();
        (0..=max_wh).contains(&increase_wh)
    }

    /// Returns the energy across a reset after which the register shows `value_wh`. The power readings
    /// may prove that energy preceded the reset, or that the register has restarted above zero.
    fn compute_reset_energy_wh(&self, value_wh: i64) -> i64 {
        if self.estimate.get_range_wh().contains(&value_wh) {
            value_wh
        } else {
            self.estimate.get_likely_wh()
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Discontinuity {
    Reset,
    Rollover,
    StepBack,
    /// An arbitrary change, such as an invalid read or a replaced meter.
    Jump,
}

/// One way in which a register may have reached its newest value.
#[derive(Clone, Copy)]
pub(super) struct Explanation {
    /// The register's state if this explanation is chosen.
    pub successor: Register,
    /// `None` if the value starts no suspect run.
    pub cause: Option<Discontinuity>,
    /// The energy since the last valid value.
    pub increase_wh: i64,
    /// Whether the energy is exact, and only the charge level could refute it.
    pub is_conclusive: bool,
}

/// Consecutive values that agree with each other, but not with the accepted one.
#[derive(Clone, Copy)]
struct SuspectRun {
    cause: Discontinuity,
    first: Anchor,
    latest: Anchor,
    /// Whether the value has risen since `first`, or the other register's since their common reset.
    has_counted: bool,
}

impl SuspectRun {
    /// A nonzero value that stays constant although the battery moves is a stuck read.
    fn is_explained(&self) -> bool {
        let is_stuck = self.first.value_wh != 0
            && !self.has_counted
            && self.first.estimate.get_likely_wh() > self.latest.estimate.get_likely_wh();
        self.cause == Discontinuity::Rollover || self.cause != Discontinuity::Jump && !is_stuck
    }

    fn shows_rate(&self, limits: Limits) -> bool {
        self.first.estimate.get_likely_wh() >= JUMP_TOLERANCE_COUNT * limits.get_tolerance_wh()
    }

    /// A jump may be a wrong scale factor, so its values must count at the rate of the power readings.
    fn is_confirmed(&self, limits: Limits) -> bool {
        let Anchor {
            elapsed_ms,
            estimate,
            value_wh,
            ..
        } = self.first;
        if self.cause != Discontinuity::Jump {
            return elapsed_ms >= CONFIRMATION_TIME_MS && self.is_explained();
        }
        let count_wh = self.latest.value_wh - value_wh;
        self.shows_rate(limits) && estimate.compute_excess_wh(count_wh, limits) == 0
            || elapsed_ms >= SLOW_JUMP_TIME_MS && estimate.get_range_wh().contains(&count_wh)
    }

    /// Whether `value_wh` continues this run, in which the register may refresh slowly.
    fn can_reach(&self, value_wh: i64, limits: Limits) -> bool {
        self.latest.can_reach(value_wh, limits)
            || value_wh >= self.latest.value_wh
                && self.first.can_count(value_wh - self.first.value_wh, limits)
    }
}

#[derive(Clone, Copy)]
pub(super) struct Register {
    accepted: Anchor,
    /// Since `accepted` last had another value.
    backlog: Backlog,
    /// Whether a value after `accepted` was refused.
    is_interrupted: bool,
    suspect_run: Option<SuspectRun>,
}

impl Register {
    /// `value_wh` is the last valid value, which precedes `outage`.
    pub fn new(value_wh: i64, outage: RegisterOutage, is_stalled: bool, limits: Limits) -> Self {
        let elapsed_ms = u64::from(outage.duration_s) * 1_000;
        let estimate =
            Estimate::from_stored(outage.estimated_wh, elapsed_ms, limits.get_max_power_w());
        Self {
            backlog: Backlog::new(estimate, elapsed_ms, is_stalled),
            accepted: Anchor {
                value_wh,
                total_wh: -outage.estimated_wh,
                elapsed_ms,
                estimate,
            },
            is_interrupted: elapsed_ms > 0,
            suspect_run: None,
        }
    }

    /// Continues from `value_wh` of another meter. The estimate since the last valid value stays billed.
    pub fn replace_meter(&mut self, value_wh: i64) {
        self.accept_anchor(
            (self.get_current_anchor()).build_successor(value_wh, self.get_likely_wh()),
        );
    }

    /// At most `margin_wh` of a gap's energy is still to be counted.
    pub fn limit_backlog(&mut self, margin_wh: f64) {
        if self.suspect_run.is_none() {
            self.backlog.estimate.limit_margin(margin_wh);
        }
    }

    /// Admits a count of the energy that `other` lacks, which a reversed meter adds to this register.
    pub fn admit_backlog_of(&mut self, other: &Self) {
        self.backlog.estimate.allow_integral(other.backlog.estimate);
    }

    pub fn is_stalled(&self) -> bool {
        self.backlog.is_billed()
    }

    /// Returns the time since the register last changed, and the part of it since the battery began to move.
    pub fn get_backlog_times_ms(&self) -> (u64, u64) {
        (self.backlog.elapsed_ms, self.backlog.moving_ms)
    }

    /// Whether the energy since the accepted value is not only a count of this register.
    pub fn is_estimating(&self) -> bool {
        self.get_likely_wh() != 0
            || (self.suspect_run).is_some_and(|run| run.cause != Discontinuity::Rollover)
    }

    /// Returns by how much later values may change the total for the time until now.
    pub fn get_pending_range_wh(&self) -> RangeInclusive<i64> {
        let billed_wh = self.get_total_wh() - self.accepted.total_wh;
        let range_wh = self.backlog.estimate.get_range_wh();
        (range_wh.start() - billed_wh).min(0)..=(range_wh.end() - billed_wh).max(0)
    }

    /// Returns the most that the register can lack at this time.
    pub fn compute_max_backlog_wh(&self, limits: Limits) -> i64 {
        self.backlog.compute_max_wh(limits.level_step_wh, limits)
    }

    /// During an interruption this follows the likely explanation, which a later value may correct.
    fn get_current_anchor(&self) -> Anchor {
        (self.suspect_run.filter(SuspectRun::is_explained)).map_or(self.accepted, |run| run.latest)
    }

    pub fn get_valid_value_wh(&self) -> i64 {
        self.get_current_anchor().value_wh
    }

    /// The energy since the last valid value, according to the power readings.
    pub fn get_likely_wh(&self) -> i64 {
        self.get_current_anchor().estimate.get_likely_wh()
    }

    /// Whether `value_wh` may hide a 16-bit rollover. The charge level alone does not refute the
    /// increase of a wider register, because it drifts and is recalibrated.
    pub fn may_hide_rollover(&self, value_wh: i64, other_value_wh: i64) -> bool {
        let anchor = self.get_current_anchor();
        let difference_wh = value_wh - anchor.value_wh;
        let is_below_estimate = difference_wh < *anchor.estimate.get_range_wh().start();
        // The two registers of a meter have the same width.
        let may_be_narrow = anchor.value_wh < BINARY_MODULUS_WH
            && (other_value_wh < BINARY_MODULUS_WH || difference_wh < 0);
        difference_wh != 0 && (may_be_narrow || is_below_estimate)
    }

    pub fn get_value_wh(&self) -> i64 {
        self.get_current_anchor().value_wh + self.get_likely_wh()
    }

    /// Returns the energy from the baseline to the last valid value.
    pub fn get_counted_wh(&self) -> i64 {
        self.get_current_anchor().total_wh
    }

    /// Returns the energy since the baseline.
    pub fn get_total_wh(&self) -> i64 {
        self.get_counted_wh() + self.get_likely_wh()
    }

    pub fn get_outage(&self, limits: Limits) -> RegisterOutage {
        let anchor = self.get_current_anchor();
        // A register may have stalled without proof, and catch up after a restart.
        let backlog_wh = self.backlog.compute_max_wh(0, limits);
        let (elapsed_ms, max_wh) =
            if self.suspect_run.is_none() && backlog_wh > limits.get_tolerance_wh() {
                (self.backlog.elapsed_ms, backlog_wh)
            } else {
                (anchor.elapsed_ms, *anchor.estimate.get_range_wh().end())
            };
        let duration_ms = max_wh.saturating_mul(3_600_000) / limits.get_max_power_w().max(1);
        let duration_s = elapsed_ms.min(duration_ms as u64 + 1).div_ceil(1_000);
        RegisterOutage {
            duration_s: duration_s.try_into().unwrap_or(u32::MAX),
            estimated_wh: anchor.estimate.get_likely_wh(),
        }
    }

    /// Call it for a `motion` with power in the direction `index`, in which `other` has not counted.
    pub fn check_stall(
        &mut self,
        other: &Self,
        motion: &Motion,
        index: usize,
        is_level_reliable: bool,
        limits: Limits,
    ) {
        let constant_ms = ([&*self, other].iter())
            .filter(|register| register.accepted.value_wh != 0)
            .fold(u64::MAX, |ms, register| ms.min(register.backlog.elapsed_ms));
        (self.backlog).check_stall(motion, index, constant_ms, is_level_reliable, limits);
    }

    /// The next value follows the previous one by `motion`, in which `index` is this register's direction.
    pub fn advance(
        &mut self,
        motion: &Motion,
        index: usize,
        refresh_period_ms: u64,
        limits: Limits,
    ) {
        let (elapsed_ms, estimate) = (motion.elapsed_ms, motion.estimates[index]);
        self.backlog
            .advance(motion, index, refresh_period_ms, limits);
        self.accepted.advance(elapsed_ms, estimate);
        if let Some(run) = &mut self.suspect_run {
            run.first.advance(elapsed_ms, estimate);
            run.latest.advance(elapsed_ms, estimate);
        }
    }

    /// Returns the explanations of `value_wh` that this register and the power readings allow. There is
    /// at least one.
    pub fn list_explanations(&self, value_wh: i64, limits: Limits) -> Vec<Explanation> {
        match self.find_continuation(value_wh, limits) {
            Some(continuation) => vec![continuation],
            None => self.list_discontinuities(value_wh, limits),
        }
    }

    /// Explains `value_wh` as a further count of the accepted value or of the suspect run, or as no value.
    fn find_continuation(&self, value_wh: i64, limits: Limits) -> Option<Explanation> {
        let mut successor = *self;
        // Devices report zero while they have no value, so a zero neither starts nor ends a run.
        if value_wh == 0 {
            successor.is_interrupted = true;
        } else if self.is_continuation(value_wh, limits) {
            successor.accept_value(value_wh);
        } else {
            let run =
                (successor.suspect_run.as_mut()).filter(|run| run.can_reach(value_wh, limits))?;
            let has_changed = value_wh != run.latest.value_wh;
            run.latest.count_to(value_wh);
            run.has_counted |= value_wh > run.first.value_wh;
            if run.is_confirmed(limits) {
                let latest = run.latest;
                successor.accept_anchor(latest);
            } else if has_changed && run.cause == Discontinuity::Jump && run.shows_rate(limits) {
                // The rate is wrong, and may become right without another jump.
                return Some(self.start_run(Discontinuity::Jump, value_wh, self.get_likely_wh()));
            }
        }
        Some(Explanation {
            successor,
            cause: None,
            increase_wh: successor.get_total_wh() - self.get_current_anchor().total_wh,
            is_conclusive: (successor.suspect_run)
                .is_none_or(|run| run.cause == Discontinuity::Rollover),
        })
    }

    fn list_discontinuities(&self, value_wh: i64, limits: Limits) -> Vec<Explanation> {
        let anchor = self.get_current_anchor();
        let may_be_reset = anchor.can_count(value_wh, limits);
        if let Some(rollover) = self.find_wide_rollover(value_wh, limits) {
            return vec![rollover];
        }
        let mut explanations = Vec::from_iter(
            (MODULI_WH.iter()).filter_map(|wh| self.find_rollover(value_wh, *wh, may_be_reset)),
        );
        if let Some(rollover) = explanations.iter().find(|rollover| rollover.is_conclusive) {
            return vec![*rollover];
        }
        // A meter that loses power resumes from an older value, and counts that range again. If a reset
        // fits too, a step back is believed only for a small part of the value.
        let max_step_back_wh =
            if (self.suspect_run).is_some_and(|run| value_wh < run.latest.value_wh) {
                // The register keeps falling.
                0
            } else if may_be_reset {
                limits.get_resolution_wh().min(value_wh / 8)
            } else {
                limits.get_resolution_wh()
            };
        let difference_wh = value_wh - anchor.value_wh;
        if (-max_step_back_wh..=*anchor.estimate.get_range_wh().end()).contains(&difference_wh) {
            explanations.push(self.start_run(Discontinuity::StepBack, value_wh, difference_wh));
        }
        explanations.extend(may_be_reset.then(|| self.explain_as_reset(value_wh)));
        if explanations.is_empty() {
            explanations.push(self.start_run(Discontinuity::Jump, value_wh, self.get_likely_wh()));
        }
        explanations
    }

    /// Returns the rollover of a register that was so near its width that a reset would be a coincidence.
    fn find_wide_rollover(&self, value_wh: i64, limits: Limits) -> Option<Explanation> {
        let anchor = self.get_current_anchor();
        let digit_count = anchor.value_wh.checked_ilog10()? + 1;
        let bit_count = (anchor.value_wh.ilog2() + 1).next_multiple_of(16);
        let max_wh = self.backlog.estimate.get_range_wh().end() + limits.get_tolerance_wh();
        let increase_wh = [
            10_i64.checked_pow(digit_count),
            2_i64.checked_pow(bit_count),
        ]
        .into_iter()
        .flatten()
        .filter(|span_wh| span_wh / MIN_SPAN_RATIO > max_wh)
        .map(|span_wh| span_wh - anchor.value_wh + value_wh)
        .find(|increase_wh| *increase_wh <= max_wh)?;
        Some(Explanation {
            is_conclusive: true,
            ..self.start_run(Discontinuity::Rollover, value_wh, increase_wh)
        })
    }

    /// Returns the rollover that is nearest to the power readings, unless they speak against it.
    fn find_rollover(
        &self,
        value_wh: i64,
        modulus_wh: i64,
        may_be_reset: bool,
    ) -> Option<Explanation> {
        let anchor = self.get_current_anchor();
        let range_wh = anchor.estimate.get_range_wh();
        let difference_wh = value_wh - anchor.value_wh;
        let increase_wh = self.unwrap_increase_wh(value_wh, modulus_wh, self.get_likely_wh());
        let span_wh = increase_wh - difference_wh;
        if span_wh != 0 && value_wh > modulus_wh.max(increase_wh) {
            // A register that wraps continues from zero.
            return None;
        }
        let is_usual_span = span_wh > anchor.value_wh
            && (span_wh.count_ones() == 1 && span_wh.ilog2().is_multiple_of(16)
                || 10_i64.pow(span_wh.ilog10()) == span_wh);
        let is_range_narrow = MIN_SPAN_RATIO * (range_wh.end() - range_wh.start())
            < if is_usual_span { span_wh } else { modulus_wh };
        let is_power_known = (anchor.elapsed_ms <= MAX_READING_GAP_MS || !self.is_interrupted)
            && *range_wh.start() > 0;
        let is_conclusive = range_wh.contains(&increase_wh)
            && (is_range_narrow || is_usual_span && (is_power_known || !may_be_reset));
        // In doubt it is a reset, which bills only energy that the register shows, unless that needs a
        // power peak between two readings.
        let is_reset_unlikely = difference_wh < 0 && may_be_reset && value_wh > *range_wh.end();
        (is_conclusive || is_reset_unlikely).then(|| Explanation {
            is_conclusive,
            ..self.start_run(Discontinuity::Rollover, value_wh, increase_wh)
        })
    }

    /// Returns the increase to `value_wh`, modulo `modulus_wh`, that is nearest to `target_wh`.
    pub fn unwrap_increase_wh(&self, value_wh: i64, modulus_wh: i64, target_wh: i64) -> i64 {
        let min_wh = (target_wh - modulus_wh / 2).max(0);
        min_wh + (value_wh - self.get_valid_value_wh() - min_wh).rem_euclid(modulus_wh)
    }

    /// Explains `value_wh` by `increase_wh`, which may include rollovers, if the power readings allow it.
    pub fn find_increase(
        &self,
        value_wh: i64,
        increase_wh: i64,
        limits: Limits,
    ) -> Option<Explanation> {
        let anchor = self.get_current_anchor();
        if increase_wh == value_wh - anchor.value_wh {
            return self.list_explanations(value_wh, limits).first().copied();
        }
        (value_wh != 0 && increase_wh <= *anchor.estimate.get_range_wh().end())
            .then(|| self.start_run(Discontinuity::Rollover, value_wh, increase_wh))
    }

    /// Whether `value_wh` can be a count from zero. One that ends at exactly the old value is not.
    pub fn permits_reset(&self, value_wh: i64, limits: Limits) -> bool {
        let anchor = self.get_current_anchor();
        value_wh == 0 || value_wh != anchor.value_wh && anchor.can_count(value_wh, limits)
    }

    /// Explains `value_wh` as a count from zero.
    pub fn explain_as_reset(&self, value_wh: i64) -> Explanation {
        let increase_wh = self.get_current_anchor().compute_reset_energy_wh(value_wh);
        self.start_run(Discontinuity::Reset, value_wh, increase_wh)
    }

    /// Whether `value_wh` is below both the last valid value and the suspect run.
    pub fn is_decrease(&self, value_wh: i64) -> bool {
        value_wh < self.get_valid_value_wh()
            && (self.suspect_run).is_none_or(|run| value_wh < run.latest.value_wh)
    }

    /// Takes a zero from a meter that works, which is an unchanged value if the register has never counted.
    pub fn confirm_zero(&mut self) {
        if self.accepted.value_wh != 0 {
            return;
        }
        if self.is_stalled() {
            self.accepted.estimate = self.backlog.estimate;
        } else {
            self.accepted.estimate.assume_zero();
        }
    }

    fn start_run(mut self, cause: Discontinuity, value_wh: i64, increase_wh: i64) -> Explanation {
        let first = (self.get_current_anchor()).build_successor(value_wh, increase_wh);
        self.is_interrupted = true;
        self.suspect_run = Some(SuspectRun {
            cause,
            first,
            latest: first,
            has_counted: false,
        });
        Explanation {
            successor: self,
            cause: Some(cause),
            increase_wh,
            is_conclusive: false,
        }
    }

    /// A stalled register bills its backlog, which its next value replaces.
    fn accept_value(&mut self, value_wh: i64) {
        if value_wh != self.accepted.value_wh {
            let was_stalled = self.is_stalled();
            let estimate = std::mem::take(&mut self.backlog).estimate;
            // The first value after missing ones may be stale.
            if self.is_interrupted || self.accepted.elapsed_ms > MAX_READING_GAP_MS && !was_stalled
            {
                self.backlog.estimate =
                    estimate.compute_remainder(value_wh - self.accepted.value_wh);
            }
        }
        if self.is_stalled() {
            self.accepted.estimate = self.backlog.estimate;
            self.accepted.elapsed_ms = self.accepted.elapsed_ms.max(self.backlog.elapsed_ms);
        } else {
            self.accepted.count_to(value_wh);
        }
        self.end_interruption();
    }

    fn accept_anchor(&mut self, anchor: Anchor) {
        // The value may be stale.
        let estimate =
            (self.backlog.estimate).compute_remainder(anchor.total_wh - self.accepted.total_wh);
        (self.accepted, self.backlog) = (anchor, Backlog::new(estimate, 0, false));
        self.end_interruption();
    }

    fn end_interruption(&mut self) {
        self.is_interrupted = false;
        self.suspect_run = None;
    }

    /// The power readings can refute a value only after an interruption. Otherwise a register that was
    /// reset at a low value would pass for continuous when it overtakes that value.
    fn is_continuation(&self, value_wh: i64, limits: Limits) -> bool {
        let range_wh = self.accepted.estimate.get_range_wh();
        let increase_wh = value_wh - self.accepted.value_wh;
        let is_reset = self.accepted.can_count(value_wh, limits)
            && increase_wh < (range_wh.start() - limits.get_sampling_error_wh()).min(value_wh);
        let is_jump = increase_wh
            > range_wh.end() + limits.get_sampling_error_wh() + limits.get_resolution_wh();
        let continues_run = (self.suspect_run)
            .is_some_and(|run| run.latest.can_count(value_wh - run.latest.value_wh, limits));
        let is_catching_up = (0..=self.compute_max_backlog_wh(limits) + limits.get_tolerance_wh())
            .contains(&increase_wh);
        (is_catching_up || self.accepted.can_reach(value_wh, limits))
            && !(self.is_interrupted && (is_reset || is_jump && !is_catching_up || continues_run))
    }
}

/// A reset of both registers is believed for both or for neither. Otherwise a sample would keep the old
/// value of one, and a meter that starts from it would count the reset again.
pub(super) fn share_reset_evidence([discharged, charged]: &mut [Register; 2]) {
    if let (Some(first), Some(second)) = (&mut discharged.suspect_run, &mut charged.suspect_run)
        && [first.cause, second.cause] == [Discontinuity::Reset; 2]
    {
        first.has_counted |= second.has_counted;
        second.has_counted = first.has_counted;
    }
}
