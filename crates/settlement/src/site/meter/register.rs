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

    /// The estimate stands in for an interrupted register, until a value replaces it.
    pub fn get_value_wh(&self) -> i64 {
        self.accepted.value_wh + self.accepted.estimate.get_likely_wh()
    }

    pub fn get_total_wh(&self) -> i64 {
        self.total_wh + self.accepted.estimate.get_likely_wh()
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
        if self.is_continuation(value_wh, limits) {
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
        self.suspect_run = Some(SuspectRun { first, latest });
        let gap = self.accepted.estimate - first.estimate;
        let counted_wh = value_wh - first.value_wh;
        // A constant value may be a stuck read, unless a reset explains it and the battery idles.
        let is_idle_after_reset =
            first.value_wh <= *gap.get_range_wh().end() && first.estimate.get_likely_wh() == 0;
        if first.elapsed_ms >= CONFIRMATION_TIME_MS && (counted_wh > 0 || is_idle_after_reset) {
            let gap_wh = compute_gap_wh(self.accepted.value_wh, first.value_wh, gap, limits);
            self.accept_value(value_wh, gap_wh + counted_wh);
        }
    }

    /// The power readings can refute a value only after an interruption. Otherwise a register that was
    /// reset at a low value would pass for continuous when it overtakes that value.
    fn is_continuation(&self, value_wh: i64, limits: Limits) -> bool {
        let range_wh = self.accepted.estimate.get_range_wh();
        let increase_wh = value_wh - self.accepted.value_wh;
        let is_reset = increase_wh < *range_wh.start() && value_wh <= *range_wh.end();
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

/// Returns the energy between two values across a discontinuity.
fn compute_gap_wh(from_wh: i64, to_wh: i64, estimate: Estimate, limits: Limits) -> i64 {
    let (range_wh, difference_wh) = (estimate.get_range_wh(), to_wh - from_wh);
    let find_wrapped_wh = |modulus_wh: i64| {
        let wrapped_wh =
            range_wh.start() + (difference_wh - range_wh.start()).rem_euclid(modulus_wh);
        // With a wide range, any reset would pass for a rollover at some multiple of the modulus.
        let span_wh = wrapped_wh - difference_wh;
        let is_narrow = range_wh.end() - range_wh.start() < modulus_wh / 64;
        let is_usual_span = span_wh > from_wh
            && (span_wh.count_ones() == 1 && span_wh.ilog2() % 16 == 0
                || 10_i64.pow(span_wh.ilog10()) == span_wh);
        (range_wh.contains(&wrapped_wh) && (is_narrow || is_usual_span)).then_some(wrapped_wh)
    };
    if let Some(wrapped_wh) = MODULI_WH.into_iter().find_map(find_wrapped_wh) {
        wrapped_wh
    } else if to_wh <= *range_wh.end() {
        // A reset. The energy before it is in no register.
        to_wh.max(estimate.get_likely_wh())
    } else if (-limits.resolution_wh..=*range_wh.end()).contains(&difference_wh) {
        // A meter that loses power resumes from an older value, and counts that range again.
        difference_wh
    } else {
        estimate.get_likely_wh()
    }
}
