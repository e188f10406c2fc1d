//! What the recorded stalls of hosts and cores excuse, and when they excuse too much for a verdict.

use super::samples::slice_by_time;
use super::{Figures, Promise, Rule, Verdict};
use crate::Traces;

/// A stall can affect the power for this long after its start and after its end.
const MAX_EFFECT_S: f64 = 3.0;
/// Above this share of the run, a rule that needs the stalls' excuse would pass most defects too.
const MAX_EXCUSED_PERCENT: f64 = 50.0;

#[derive(Default)]
pub(super) struct Stalls {
    /// Sorted times of the starts and ends.
    times_s: Vec<f64>,
}

impl Stalls {
    pub fn new(traces: &Traces) -> Self {
        let stalls = traces.stalls.iter().chain(&traces.core_stalls);
        let mut times_s =
            Vec::from_iter(stalls.flat_map(|stall| [stall.time_s, stall.get_end_s()]));
        times_s.sort_by(f64::total_cmp);
        Self { times_s }
    }

    /// Returns the last start or end of a stall whose effect on the power can last until `time_s`.
    pub fn find_recent_event_s(&self, time_s: f64) -> Option<f64> {
        let start_s = time_s - MAX_EFFECT_S;
        (slice_by_time(&self.times_s, start_s, time_s, |time_s| *time_s).last()).copied()
    }

    /// Returns the share of a run of `duration_s` that has a recent event, or `None` without stalls.
    pub fn compute_excused_percent(&self, duration_s: f64) -> Option<f64> {
        let next_times_s = self.times_s.iter().skip(1).chain([&duration_s]);
        let excused_s: f64 = (self.times_s.iter().zip(next_times_s))
            .map(|(time_s, next_s)| (next_s.min(duration_s) - time_s).clamp(0.0, MAX_EFFECT_S))
            .sum();
        (!self.times_s.is_empty()).then(|| 100.0 * excused_s / duration_s)
    }

    /// Runs `check` without stalls, and with them only if that fails. Adds a rule that they excuse to `figures`.
    pub fn check_rule(&self, figures: &mut Figures, check: impl Fn(&Self) -> Rule) -> Rule {
        let strict_rule = check(&Self::default());
        if strict_rule.verdict != Verdict::Fail || self.times_s.is_empty() {
            return strict_rule;
        }
        let rule = check(self);
        if rule.verdict != Verdict::Fail {
            figures.stall_excused_rules.push(rule.name);
        }
        rule
    }
}

/// Turns a pass into no verdict if it depends on stalls that excuse more than [`MAX_EXCUSED_PERCENT`] of the run.
pub(super) fn revoke_excused_passes(promise: &mut Promise, figures: &Figures) {
    let names = &figures.stall_excused_rules;
    let Some(percent) = (figures.stall_excused_percent)
        .filter(|percent| *percent > MAX_EXCUSED_PERCENT && !names.is_empty())
    else {
        return;
    };
    let reason = format!(
        "recorded stalls excuse {percent:.0}% of the run, and all violations of {}; repeat it on a host with less load",
        names.join(", ")
    );
    for rule in (promise.rules.iter_mut()).filter(|rule| names.contains(&rule.name)) {
        (rule.verdict, rule.reason) = (Verdict::NotApplicable, reason.clone());
    }
    if promise.verdict != Verdict::Fail {
        (promise.verdict, promise.reason) = (Verdict::NotApplicable, reason);
    }
}
