//! A gradual switch from one result to the next.
//!
//! Every result clears to the target power, and so does every weighted mean of results. Sites that
//! ramp the weights together therefore cause an error only in proportion to their timing differences.
//! A ramp needs frequent writes, so it is used only in fleets whose slew budget is small, and only for
//! results that announce a slew demand.

use crate::offer::{FleetTotals, Offer};
use nexbridge_types::manifest::DEFAULT_EPOCH_PERIOD_MS;
use nexbridge_types::{Instant, Power};
use std::collections::VecDeque;
use std::time::Duration;

/// Larger fleets have enough slew budget without ramps.
const MAX_RAMP_SITE_COUNT: u32 = 2000;
/// A result is ramped in if the fleet's slew demand exceeds this many tolerance floors.
pub(crate) const MIN_RAMP_DEMAND: f64 = 0.1;
/// A ramp starts this long after the result was due, so that a late site can start on time.
const RAMP_DELAY: Duration = Duration::from_millis(350);
const RAMP_EPOCH_COUNT: u32 = 2;
/// During a ramp the whole fleet makes at most 10,000 writes a second.
const WRITE_INTERVAL_PER_SITE: Duration = Duration::from_micros(100);
const MIN_WRITE_INTERVAL: Duration = Duration::from_millis(50);
/// A result is due in phase with the second earliest of this many previous ones.
const ARRIVAL_COUNT: usize = 6;
/// Weight of one result in the mean lateness.
const LATENESS_WEIGHT: f64 = 0.05;
/// After this many epochs without a result, the site may have been idle and does not ramp.
const MAX_MISSED_EPOCH_COUNT: u32 = 6;
const MAX_RESULT_COUNT: usize = 8;
/// Results take at most this long on a mesh whose sites switch within `SWITCH_DEVIATION_S`.
const NOMINAL_RESULT_AGE_S: f64 = 1.5;
const SWITCH_DEVIATION_S: f64 = 0.025;
/// The timing deviation at which a ramp causes the same peak error as an abrupt switch.
const ABRUPT_SWITCH_DEVIATION_S: f64 = 0.28;

const MAX_SIZE_GAIN: f64 = 2.5;

/// An epoch's totals, with this site's offer in that epoch.
#[derive(Clone, Copy)]
pub struct EpochOutcome {
    pub totals: FleetTotals,
    pub offer: Offer,
    /// Time from the offer to the arrival of the totals.
    pub age: Duration,
    /// Time between the starts of successive epochs.
    pub epoch_period: Duration,
}

struct Ramp {
    outcome: EpochOutcome,
    start: Instant,
    end: Instant,
}

#[derive(Default)]
pub(crate) struct Blender {
    /// Oldest first. The first ramp has ended.
    ramps: VecDeque<Ramp>,
    /// Arrival times of the latest results, newest first.
    arrivals: [Instant; ARRIVAL_COUNT],
    mean_lateness_s: f64,
}

impl Blender {
    pub(crate) fn handle_outcome(&mut self, now: Instant, outcome: EpochOutcome) {
        let period = outcome.epoch_period;
        let gap = now - self.arrivals[0];
        if gap > period * MAX_MISSED_EPOCH_COUNT {
            self.ramps.clear();
        }
        // After the loss of sites or a merge of components, the previous result no longer clears.
        let is_continuation = (self.ramps.back())
            .is_some_and(|ramp| outcome.totals.is_continuation_of(&ramp.outcome.totals));
        if !is_continuation {
            self.arrivals = [now; ARRIVAL_COUNT];
        }
        let due_at = self.estimate_due_time(now, period);
        let lateness = if is_continuation {
            (now - due_at).max(gap.saturating_sub(period * 3 / 2))
        } else {
            Duration::ZERO
        };
        self.mean_lateness_s += LATENESS_WEIGHT * (lateness.as_secs_f64() - self.mean_lateness_s);
        self.arrivals.rotate_right(1);
        self.arrivals[0] = now;
        while self.ramps.len() >= MAX_RESULT_COUNT
            || self.ramps.get(1).is_some_and(|ramp| ramp.end <= now)
        {
            self.ramps.pop_front();
        }
        let is_ramped = is_continuation
            && outcome.totals.get_site_count() <= MAX_RAMP_SITE_COUNT
            && outcome.totals.get_slew_demand() > MIN_RAMP_DEMAND;
        let start = if is_ramped { due_at + RAMP_DELAY } else { now };
        let end = if is_ramped {
            start + period * RAMP_EPOCH_COUNT
        } else {
            now
        };
        self.ramps.push_back(Ramp {
            outcome,
            start,
            end,
        });
    }

    /// Returns when a result that arrives `now` would have arrived without jitter and loss.
    fn estimate_due_time(&self, now: Instant, period: Duration) -> Instant {
        // Relative to an earlier result, it counts as up to 0.3 periods early or 0.7 periods late.
        let project_arrival = |arrival: &Instant| {
            *arrival + period * ((now - *arrival).div_duration_f64(period) + 0.3) as u32
        };
        let mut times = self.arrivals.each_ref().map(project_arrival);
        // An earlier result that was very late would make this one look later still, so the earliest is ignored.
        times.sort();
        now.min(times[1])
    }

    pub(crate) fn compute_power(&self, now: Instant, target: Power) -> Power {
        let (mut power, mut previous) = (0.0, 0.0);
        for (
            index,
            Ramp {
                outcome,
                start,
                end,
            },
        ) in self.ramps.iter().enumerate()
        {
            let weight = if index == 0 || now >= *end || start == end {
                1.0
            } else {
                (now - *start).div_duration_f64(*end - *start)
            };
            let cleared = outcome.totals.compute_site_power(&outcome.offer, target).0 as f64;
            power += weight * (cleared - previous);
            previous = cleared;
        }
        Power(power.round() as i64)
    }

    /// Returns the change that the open ramps have still to make at `time`. It sums to zero over the fleet.
    pub(crate) fn compute_pending_change(&self, time: Instant, target: Power) -> Power {
        self.compute_power(Instant(u64::MAX), target) - self.compute_power(time, target)
    }

    pub(crate) fn get_next_write_time(&self, now: Instant) -> Option<Instant> {
        let open_ramps = self.ramps.iter().filter(|ramp| ramp.end > now);
        open_ramps
            .map(|ramp| now.max(ramp.start) + get_write_interval(&ramp.outcome.totals))
            .min()
    }

    pub(crate) fn get_epoch_period(&self) -> Duration {
        let default = Duration::from_millis(DEFAULT_EPOCH_PERIOD_MS.into());
        self.ramps
            .back()
            .map_or(default, |ramp| ramp.outcome.epoch_period)
    }

    /// Returns the factor by which ramps raise, and a slow mesh lowers, the slew budget.
    pub(crate) fn compute_budget_gain(&self) -> f64 {
        let Some(Ramp { outcome, .. }) = self.ramps.back() else {
            return 1.0;
        };
        let slowdown = (outcome.age.as_secs_f64() / NOMINAL_RESULT_AGE_S).max(1.0);
        if outcome.totals.get_site_count() > MAX_RAMP_SITE_COUNT {
            return slowdown.sqrt().recip();
        }
        let write_deviation_s = get_write_interval(&outcome.totals).as_secs_f64() / 4.0;
        // A small mesh has few hops, so its sites switch closer together.
        let size_gain = (200.0 / f64::from(outcome.totals.get_site_count()))
            .powf(0.3)
            .clamp(1.0, MAX_SIZE_GAIN);
        size_gain * ABRUPT_SWITCH_DEVIATION_S
            / (slowdown * SWITCH_DEVIATION_S)
                .hypot(write_deviation_s)
                .hypot(self.mean_lateness_s)
    }
}

fn get_write_interval(totals: &FleetTotals) -> Duration {
    MIN_WRITE_INTERVAL.max(WRITE_INTERVAL_PER_SITE * totals.get_site_count())
}
