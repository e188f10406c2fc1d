//! Follows one cumulative register through glitches, resets, rollovers and replacements.

use super::Limits;
use super::estimate::Estimate;

/// How long a register must stay consistent with a discontinuity before that is believed.
const CONFIRMATION_TIME_MS: u64 = 5_000;
/// The modulus of a binary or decimal register is a multiple of one of these.
const MODULI_WH: [i64; 2] = [1 << 16, 100_000];

/// A value, and what has happened since it was read.
#[derive(Clone, Copy)]
struct Anchor {
    value_wh: i64,
    elapsed_ms: u64,
    estimate: Estimate,
}

impl Anchor {
    fn new(value_wh: i64) -> Self {
        Self {
            value_wh,
            elapsed_ms: 0,
            estimate: Estimate::default(),
        }
    }

    fn advance(&mut self, elapsed_ms: u64, estimate: Estimate) {
        self.elapsed_ms += elapsed_ms;
        self.estimate += estimate;
    }

    fn can_reach(&self, value_wh: i64, limits: Limits) -> bool {
        limits.is_plausible(value_wh - self.value_wh, self.elapsed_ms)
    }
}

/// Consecutive values that agree with each other, but not with the accepted one.
#[derive(Clone, Copy)]
struct SuspectRun {
    first: Anchor,
    latest: Anchor,
    /// The energy from the accepted value to `latest`, if a reset, rollover or step back explains the run.
    increase_wh: Option<i64>,
}

pub(super) struct Register {
    accepted: Anchor,
    /// Whether a value after `accepted` was refused.
    is_interrupted: bool,
    suspect_run: Option<SuspectRun>,
    /// The energy up to `accepted`.
    total_wh: i64,
}

impl Register {
    pub fn new(value_wh: i64) -> Self {
        Self {
            accepted: Anchor::new(value_wh),
            is_interrupted: false,
            suspect_run: None,
            total_wh: 0,
        }
    }

    /// Returns the register's value and the energy since the baseline. During an interruption, both
    /// follow the likely explanation, and a later value corrects them.
    pub fn get_state_wh(&self) -> (i64, i64) {
        let estimate_wh = self.accepted.estimate.get_likely_wh();
        let (value_wh, increase_wh) = match self.suspect_run {
            Some(SuspectRun {
                latest,
                increase_wh: Some(increase_wh),
                ..
            }) => {
                let since_wh = latest.estimate.get_likely_wh();
                (latest.value_wh + since_wh, increase_wh + since_wh)
            }
            _ => (self.accepted.value_wh + estimate_wh, estimate_wh),
        };
        (value_wh, self.total_wh + increase_wh)
    }

    /// `value_wh` follows the previous value by `elapsed_ms`, in which the battery moved `estimate`.
    pub fn handle_value(
        &mut self,
        value_wh: i64,
        elapsed_ms: u64,
        estimate: Estimate,
        limits: Limits,
    ) {
        self.accepted.advance(elapsed_ms, estimate);
        if let Some(run) = &mut self.suspect_run {
            run.first.advance(elapsed_ms, estimate);
            run.latest.advance(elapsed_ms, estimate);
        }
        if value_wh != 0 && self.is_continuation(value_wh, limits) {
            return self.accept_value(value_wh, value_wh - self.accepted.value_wh);
        }
        self.is_interrupted = true;
        // Devices report zero while they have no value, so a zero neither starts nor ends a run.
        if value_wh == 0 {
            return;
        }
        let latest = Anchor::new(value_wh);
        let first = (self.suspect_run)
            .filter(|run| run.latest.can_reach(value_wh, limits))
            .map_or(latest, |run| run.first);
        let gap = self.accepted.estimate - first.estimate;
        let gap_wh = explain_gap_wh([self.accepted.value_wh, first.value_wh], gap, limits);
        let counted_wh = value_wh - first.value_wh;
        // A value that stays constant although the battery moves is a stuck read.
        let is_live = counted_wh > 0 || first.estimate.get_likely_wh() == 0;
        let increase_wh = (gap_wh.filter(|_| is_live)).map(|gap_wh| gap_wh + counted_wh);
        self.suspect_run = Some(SuspectRun {
            first,
            latest,
            increase_wh,
        });
        if first.elapsed_ms >= CONFIRMATION_TIME_MS && (counted_wh > 0 || increase_wh.is_some()) {
            self.accept_value(
                value_wh,
                increase_wh.unwrap_or(gap.get_likely_wh() + counted_wh),
            );
        }
    }

    /// The power readings can refute a value only after an interruption. Otherwise a register that was
    /// reset at a low value would pass for continuous when it overtakes that value.
    fn is_continuation(&self, value_wh: i64, limits: Limits) -> bool {
        let range_wh = self.accepted.estimate.get_range_wh();
        let increase_wh = value_wh - self.accepted.value_wh;
        let likely_wh = self.accepted.estimate.get_likely_wh();
        let is_reset = value_wh <= *range_wh.end()
            && (value_wh - likely_wh).abs() < (increase_wh - likely_wh).abs();
        let is_jump = increase_wh > range_wh.end() + limits.resolution_wh;
        let continues_run = self.suspect_run.is_some_and(|run| {
            let step_wh = value_wh - run.latest.value_wh;
            run.latest.estimate.get_range_wh().contains(&step_wh)
        });
        self.accepted.can_reach(value_wh, limits)
            && !(self.is_interrupted && (is_reset || is_jump || continues_run))
    }

    fn accept_value(&mut self, value_wh: i64, increase_wh: i64) {
        *self = Self {
            total_wh: self.total_wh + increase_wh,
            ..Self::new(value_wh)
        };
    }
}

/// Returns the energy between two values across a discontinuity, or `None` for an arbitrary jump.
fn explain_gap_wh([from_wh, to_wh]: [i64; 2], estimate: Estimate, limits: Limits) -> Option<i64> {
    let (range_wh, difference_wh) = (estimate.get_range_wh(), to_wh - from_wh);
    // The power may have peaked between two readings.
    let may_be_reset = to_wh <= range_wh.end() + limits.get_max_power_w() / 3_600;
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
        // In doubt it is a reset, which bills only energy that the register shows.
        let is_rollover = is_conclusive || is_usual_span && !may_be_reset;
        (range_wh.contains(&wrapped_wh) && is_rollover).then_some(wrapped_wh)
    };
    // The energy before a reset is in no register, and counts only if the power readings prove it.
    let likely_wh = estimate.get_likely_wh();
    let reset_wh = may_be_reset.then_some(if to_wh >= *range_wh.start() {
        to_wh
    } else {
        likely_wh
    });
    // A meter that loses power resumes from an older value, and counts that range again. If a reset
    // fits too, a step back is believed only for a small part of the value.
    let max_step_back_wh = if may_be_reset {
        limits.resolution_wh.min(to_wh / 8)
    } else {
        limits.resolution_wh
    };
    let step_wh =
        Some(difference_wh).filter(|wh| (-max_step_back_wh..=*range_wh.end()).contains(wh));
    let nearest_wh = (step_wh.into_iter().chain(reset_wh)).min_by_key(|wh| (wh - likely_wh).abs());
    MODULI_WH
        .into_iter()
        .find_map(find_wrapped_wh)
        .or(nearest_wh)
}
