//! Follows one cumulative register through glitches, resets, rollovers and replacements.

use super::Limits;
use super::estimate::Estimate;
use crate::RegisterOutage;

/// How long a register must stay consistent with a discontinuity before that is believed.
const CONFIRMATION_TIME_MS: u64 = 5_000;
/// The modulus of a binary or decimal register is a multiple of one of these.
const MODULI_WH: [i64; 2] = [1 << 16, 100_000];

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

    /// Returns the energy across a reset after which the register has counted to `value_wh`. The
    /// energy before the reset is in no register, and counts only if the power readings prove it.
    fn compute_reset_energy_wh(&self, value_wh: i64) -> i64 {
        if value_wh >= *self.estimate.get_range_wh().start() {
            value_wh
        } else {
            self.estimate.get_likely_wh()
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Discontinuity {
    Reset,
    Rollover,
    StepBack,
    /// An arbitrary change, such as an invalid read or a replaced meter.
    Jump,
}

/// Consecutive values that agree with each other, but not with the accepted one.
#[derive(Clone, Copy)]
struct SuspectRun {
    cause: Discontinuity,
    first: Anchor,
    latest: Anchor,
}

impl SuspectRun {
    fn has_counted(&self) -> bool {
        self.latest.value_wh > self.first.value_wh
    }

    /// A nonzero value that stays constant although the battery moves is a stuck read.
    fn is_explained(&self) -> bool {
        let is_stuck = self.first.value_wh != 0
            && !self.has_counted()
            && self.first.estimate.get_likely_wh() > self.latest.estimate.get_likely_wh();
        self.cause != Discontinuity::Jump && !is_stuck
    }
}

#[derive(Clone, Copy)]
pub(super) struct Register {
    accepted: Anchor,
    /// Whether a value after `accepted` was refused.
    is_interrupted: bool,
    suspect_run: Option<SuspectRun>,
}

impl Register {
    /// `value_wh` is the last valid value, which precedes `outage`.
    pub fn new(value_wh: i64, outage: RegisterOutage, limits: Limits) -> Self {
        let elapsed_ms = u64::from(outage.duration_s) * 1_000;
        let max_power_w = limits.get_max_power_w();
        Self {
            accepted: Anchor {
                value_wh,
                total_wh: -outage.estimated_wh,
                elapsed_ms,
                estimate: Estimate::from_stored(outage.estimated_wh, elapsed_ms, max_power_w),
            },
            is_interrupted: elapsed_ms > 0,
            suspect_run: None,
        }
    }

    /// During an interruption this follows the likely explanation, which a later value may correct.
    fn get_current_anchor(&self) -> Anchor {
        (self.suspect_run.filter(SuspectRun::is_explained)).map_or(self.accepted, |run| run.latest)
    }

    pub fn get_valid_value_wh(&self) -> i64 {
        self.get_current_anchor().value_wh
    }

    /// Returns the energy since the last valid value of `earlier`, a previous state of this register.
    pub fn compute_increase_wh(&self, earlier: &Self) -> i64 {
        self.get_total_wh() - earlier.get_current_anchor().total_wh
    }

    /// Whether the newest value follows a discontinuity across which the energy is not exact.
    pub fn is_inexact(&self) -> bool {
        (self.suspect_run).is_some_and(|run| run.cause != Discontinuity::Rollover)
    }

    /// Whether `value_wh` can follow the last valid value by `increase_wh`.
    pub fn permits_increase(&self, value_wh: i64, increase_wh: i64, limits: Limits) -> bool {
        (value_wh != 0 || increase_wh == 0 && self.get_valid_value_wh() == 0)
            && self.get_current_anchor().can_count(increase_wh, limits)
    }

    /// `value_wh` follows the last valid value by `increase_wh`, which may include rollovers.
    pub fn handle_increase(&mut self, value_wh: i64, increase_wh: i64, limits: Limits) {
        if increase_wh == value_wh - self.get_valid_value_wh() {
            self.handle_value(value_wh, limits);
        } else {
            self.start_run(Discontinuity::Rollover, value_wh, increase_wh);
        }
    }

    pub fn get_value_wh(&self) -> i64 {
        self.get_current_anchor().value_wh + self.get_outage().estimated_wh
    }

    /// Returns the energy since the baseline.
    pub fn get_total_wh(&self) -> i64 {
        self.get_current_anchor().total_wh + self.get_outage().estimated_wh
    }

    pub fn get_outage(&self) -> RegisterOutage {
        let anchor = self.get_current_anchor();
        RegisterOutage {
            duration_s: (anchor.elapsed_ms.div_ceil(1_000).try_into()).unwrap_or(u32::MAX),
            estimated_wh: anchor.estimate.get_likely_wh(),
        }
    }

    /// The next value follows the previous one by `elapsed_ms`, in which the battery moved `estimate`.
    pub fn advance(&mut self, elapsed_ms: u64, estimate: Estimate) {
        self.accepted.advance(elapsed_ms, estimate);
        if let Some(run) = &mut self.suspect_run {
            run.first.advance(elapsed_ms, estimate);
            run.latest.advance(elapsed_ms, estimate);
        }
    }

    /// Whether `value_wh` is a decrease that a reset explains best.
    pub fn indicates_reset(&self, value_wh: i64, limits: Limits) -> bool {
        let anchor = self.get_current_anchor();
        let previous = self.suspect_run.map_or(anchor, |run| run.latest);
        value_wh < anchor.value_wh.min(previous.value_wh)
            && explain_gap(anchor, value_wh, limits).0 == Discontinuity::Reset
    }

    /// Whether `value_wh` can be a count from zero. One that ends at exactly the old value is not.
    pub fn permits_reset(&self, value_wh: i64, limits: Limits) -> bool {
        let anchor = self.get_current_anchor();
        value_wh == 0 || value_wh != anchor.value_wh && anchor.can_count(value_wh, limits)
    }

    /// `value_wh` is the count since a reset of the whole meter.
    pub fn handle_reset(&mut self, value_wh: i64) {
        let increase_wh = self.get_current_anchor().compute_reset_energy_wh(value_wh);
        self.start_run(Discontinuity::Reset, value_wh, increase_wh);
    }

    pub fn handle_value(&mut self, value_wh: i64, limits: Limits) {
        // Devices report zero while they have no value, so a zero neither starts nor ends a run.
        if value_wh == 0 {
            self.is_interrupted = true;
        } else if self.is_continuation(value_wh, limits) {
            self.accepted.count_to(value_wh);
            self.end_interruption();
        } else if let Some(run) = &mut self.suspect_run
            && run.latest.can_reach(value_wh, limits)
        {
            run.latest.count_to(value_wh);
            if run.first.elapsed_ms >= CONFIRMATION_TIME_MS
                && (run.has_counted() || run.is_explained())
            {
                self.accepted = run.latest;
                self.end_interruption();
            }
        } else {
            let (cause, increase_wh) = explain_gap(self.get_current_anchor(), value_wh, limits);
            self.start_run(cause, value_wh, increase_wh);
        }
    }

    /// Takes a zero from a meter that works. A register that has never counted then bills no estimate.
    pub fn confirm_zero(&mut self) {
        if self.accepted.value_wh == 0 {
            self.accepted.estimate.assume_zero();
        }
    }

    fn start_run(&mut self, cause: Discontinuity, value_wh: i64, increase_wh: i64) {
        let first = (self.get_current_anchor()).build_successor(value_wh, increase_wh);
        self.is_interrupted = true;
        self.suspect_run = Some(SuspectRun {
            cause,
            first,
            latest: first,
        });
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
        let is_jump =
            increase_wh > range_wh.end() + limits.get_sampling_error_wh() + limits.resolution_wh;
        let continues_run = (self.suspect_run)
            .is_some_and(|run| run.latest.can_count(value_wh - run.latest.value_wh, limits));
        self.accepted.can_reach(value_wh, limits)
            && !(self.is_interrupted && (is_reset || is_jump || continues_run))
    }
}

/// Returns the likely cause of a discontinuity between `anchor` and `to_wh`, and the energy across it.
fn explain_gap(anchor: Anchor, to_wh: i64, limits: Limits) -> (Discontinuity, i64) {
    let (from_wh, likely_wh) = (anchor.value_wh, anchor.estimate.get_likely_wh());
    let (range_wh, difference_wh) = (anchor.estimate.get_range_wh(), to_wh - from_wh);
    let may_be_reset = anchor.can_count(to_wh, limits);
    let find_wrapped_wh = |modulus_wh: i64| {
        let wrapped_wh =
            range_wh.start() + (difference_wh - range_wh.start()).rem_euclid(modulus_wh);
        let span_wh = wrapped_wh - difference_wh;
        let is_usual_span = span_wh > from_wh
            && (span_wh.count_ones() == 1 && span_wh.ilog2() % 16 == 0
                || 10_i64.pow(span_wh.ilog10()) == span_wh);
        // A jump passes for a rollover by chance in the ratio of the range's width to the modulus.
        let is_conclusive = 64 * (range_wh.end() - range_wh.start())
            < if is_usual_span { span_wh } else { modulus_wh };
        // In doubt it is a reset, which bills only energy that the register shows, unless only a power
        // peak between two readings could have counted to `to_wh`.
        let is_rollover = is_conclusive
            || if may_be_reset {
                to_wh > *range_wh.end()
            } else {
                is_usual_span
            };
        (range_wh.contains(&wrapped_wh) && is_rollover).then_some(wrapped_wh)
    };
    if let Some(wrapped_wh) = MODULI_WH.into_iter().find_map(find_wrapped_wh) {
        return (Discontinuity::Rollover, wrapped_wh);
    }
    // A meter that loses power resumes from an older value, and counts that range again. If a reset
    // fits too, a step back is believed only for a small part of the value.
    let max_step_back_wh = if may_be_reset {
        limits.resolution_wh.min(to_wh / 8)
    } else {
        limits.resolution_wh
    };
    let step_wh =
        Some(difference_wh).filter(|wh| (-max_step_back_wh..=*range_wh.end()).contains(wh));
    let step_back = step_wh.map(|wh| (Discontinuity::StepBack, wh));
    let reset = may_be_reset.then(|| (Discontinuity::Reset, anchor.compute_reset_energy_wh(to_wh)));
    (step_back.into_iter().chain(reset))
        .min_by_key(|(_, wh)| (wh - likely_wh).abs())
        .unwrap_or((Discontinuity::Jump, likely_wh))
}
