//! A gradual switch from one result to the next.
//!
//! Every result clears to the target power, and so does every weighted mean of results. Sites that
//! ramp the weights together therefore cause an error only in proportion to their timing differences.
//! They take the timing from the instant at which the initiator sent the result, which all sites know
//! to about a millisecond.
//! A ramp needs frequent writes, so a fleet that announces little slew demand switches in one step at
//! that agreed instant, and a large one in a few steps at most.

use crate::offer::{FleetTotals, Offer};
use nexbridge_types::manifest::DEFAULT_EPOCH_PERIOD_MS;
use nexbridge_types::{Instant, Power};
use std::collections::VecDeque;
use std::time::Duration;

/// The slew budget of larger fleets presumes no ramps.
const MAX_RAMP_SITE_COUNT: u32 = 2000;
/// A result is ramped in if the fleet's slew demand exceeds this many tolerance floors.
pub(crate) const MIN_RAMP_DEMAND: f64 = 0.1;
/// A larger fleet splits its step if the demand exceeds this many tolerance floors. Its sites may then
/// be exceeding the slew budget to meet the balance deadline.
const MIN_SPLIT_DEMAND: f64 = 0.5;
/// A ramp starts this long after the wave that carries the result, so that it has reached every site.
const RAMP_DELAY: Duration = Duration::from_millis(450);
const RAMP_EPOCH_COUNT: u32 = 2;
/// During a ramp the whole fleet makes at most 10,000 writes a second.
const WRITE_INTERVAL_PER_SITE: Duration = Duration::from_micros(100);
const MIN_WRITE_INTERVAL: Duration = Duration::from_millis(50);
/// Weight of one result in the mean lateness.
const LATENESS_WEIGHT: f64 = 0.05;
/// A shortfall that falls by less than 1 part in this of the target is not worth a step.
const MIN_RELIEF_DIVISOR: i64 = 1_000;
const MAX_RESULT_COUNT: usize = 8;
/// A result that takes longer than this comes from a long mesh, whose timing is less precise.
const NOMINAL_RESULT_AGE: Duration = Duration::from_millis(1700);
/// The slew gain of ramps is `GAIN_TIME_S` divided by the timing deviation, at an epoch period of
/// `GAIN_PERIOD`.
const GAIN_PERIOD: Duration = Duration::from_millis(500);
const GAIN_TIME_S: f64 = 0.28;
const TIMING_DEVIATION_S: f64 = 0.025;
/// Below this size, fewer hops and fewer terms in the error allow more slew.
const SMALL_FLEET_SITE_COUNT: f64 = 200.0;
const SIZE_GAIN_EXPONENT: f64 = 0.4;
const MAX_SIZE_GAIN: f64 = 4.0;

/// An epoch's totals, with this site's offer in that epoch.
#[derive(Clone, Copy)]
pub struct EpochOutcome {
    pub totals: FleetTotals,
    pub offer: Offer,
    /// Time since the initiator started the epoch.
    pub age: Duration,
    /// When the initiator sent the totals, on this site's clock.
    pub announced_at: Instant,
    /// Time between the starts of successive epochs.
    pub epoch_period: Duration,
    /// Whether the component keeps splitting.
    pub is_unstable: bool,
}

impl EpochOutcome {
    /// An unstable component idles instead of balancing at zero net power.
    fn is_idling(&self, target: Power) -> bool {
        self.is_unstable && target == Power::ZERO
    }

    fn compute_site_power(&self, target: Power) -> Power {
        match self.is_idling(target) {
            true => Power::ZERO,
            false => self.totals.compute_site_power(&self.offer, target),
        }
    }
}

struct Ramp {
    outcome: EpochOutcome,
    start: Instant,
    end: Instant,
}

impl Ramp {
    /// Ramps advance in steps, so that all sites change at the same instants whenever they write.
    fn find_last_step(&self, now: Instant) -> Instant {
        let interval = get_write_interval(&self.outcome.totals);
        self.start + interval * ((now - self.start).as_micros() / interval.as_micros()) as u32
    }

    fn compute_weight(&self, now: Instant) -> f64 {
        if now >= self.end || self.start == self.end {
            1.0
        } else {
            (self.find_last_step(now) - self.start).div_duration_f64(self.end - self.start)
        }
    }
}

#[derive(Default)]
pub(crate) struct Blender {
    /// Oldest first. The first ramp has ended.
    ramps: VecDeque<Ramp>,
    arrived_at: Instant,
    /// The mean time by which results missed the start of their ramps.
    mean_lateness_s: f64,
}

impl Blender {
    pub(crate) fn handle_outcome(&mut self, now: Instant, outcome: EpochOutcome) {
        let period = outcome.epoch_period;
        let gap = now - std::mem::replace(&mut self.arrived_at, now);
        let is_continuation = !self.ramps.is_empty();
        let due_at = outcome.announced_at + RAMP_DELAY;
        let lateness = if is_continuation {
            (now - due_at).max(gap.saturating_sub(period * 3 / 2))
        } else {
            Duration::ZERO
        };
        self.mean_lateness_s += LATENESS_WEIGHT * (lateness.as_secs_f64() - self.mean_lateness_s);
        while self.ramps.len() >= MAX_RESULT_COUNT
            || self.ramps.get(1).is_some_and(|ramp| ramp.end <= now)
        {
            self.ramps.pop_front();
        }
        // The result between these two may have been lost, and its changes are part of this switch.
        let is_changing = has_changing_offers(&outcome.totals)
            || (self.ramps.back()).is_some_and(|ramp| has_changing_offers(&ramp.outcome.totals));
        let (start, end) = if !is_continuation {
            (now, now)
        } else if is_changing && outcome.totals.get_site_count() <= MAX_RAMP_SITE_COUNT {
            (due_at, due_at + period * RAMP_EPOCH_COUNT)
        } else if outcome.totals.get_slew_demand() > MIN_SPLIT_DEMAND {
            // The first step is at `due_at`, and the last one precedes the next result's.
            let interval = get_write_interval(&outcome.totals).min(period);
            let start = Instant(due_at.0.saturating_sub(interval.as_micros() as u64));
            (start, start + period)
        } else {
            (due_at, due_at + Duration::from_micros(1))
        };
        self.ramps.push_back(Ramp {
            outcome,
            start,
            end,
        });
    }

    pub(crate) fn clear_ramps(&mut self) {
        self.ramps.clear();
    }

    pub(crate) fn compute_power(&self, now: Instant, target: Power) -> Power {
        self.blend_outcomes(now, target, |outcome| outcome.compute_site_power(target))
    }

    /// A result that brings a saturated fleet nearer to `target` applies at once, since a ramp would only
    /// prolong the shortfall.
    fn blend_outcomes(
        &self,
        now: Instant,
        target: Power,
        get_power: impl Fn(&EpochOutcome) -> Power,
    ) -> Power {
        let (mut power, mut previous) = (0.0, 0.0);
        let get_shortfall = |index: usize| {
            (target - self.ramps[index].outcome.totals.clamp_power(target))
                .0
                .abs()
        };
        let first_index = (1..self.ramps.len())
            .rfind(|index| {
                get_shortfall(index - 1) - get_shortfall(*index)
                    > target.0.abs() / MIN_RELIEF_DIVISOR
            })
            .unwrap_or(0);
        for (index, ramp) in self.ramps.range(first_index..).enumerate() {
            let weight = if index == 0 {
                1.0
            } else {
                ramp.compute_weight(now)
            };
            let cleared = get_power(&ramp.outcome).0 as f64;
            power += weight * (cleared - previous);
            previous = cleared;
        }
        Power(power.round() as i64)
    }

    /// Returns a power that does not depend on the progress of the ramps, except that its sum over all
    /// sites is that of [`Self::compute_power`]. The two sums differ from `target` beyond the limits.
    /// It includes the balancing flows of an idling component: those cancel only if all sites report them,
    /// and during a change of the target some sites report the previous one.
    pub(crate) fn compute_aligned_power(&self, now: Instant, target: Power) -> f64 {
        let fleet_power =
            self.blend_outcomes(now, target, |outcome| outcome.totals.clamp_power(target));
        self.ramps.back().map_or(0.0, |Ramp { outcome, .. }| {
            let EpochOutcome { totals, offer, .. } = outcome;
            let lag = fleet_power - totals.clamp_power(target);
            totals.compute_site_power(offer, target).0 as f64
                + lag.0 as f64 * totals.compute_range_share(offer)
        })
    }

    pub(crate) fn get_next_write_time(&self, now: Instant) -> Option<Instant> {
        let open_ramps = self.ramps.iter().filter(|ramp| ramp.end > now);
        open_ramps
            .map(|ramp| {
                (ramp.find_last_step(now) + get_write_interval(&ramp.outcome.totals)).min(ramp.end)
            })
            .min()
    }

    /// Whether the newest result counts the site's capacity, and so its level in the mean.
    pub(crate) fn is_in_service(&self) -> bool {
        (self.ramps.back()).is_none_or(|ramp| ramp.outcome.offer.is_in_service())
    }

    /// Whether the newest result assigns 0 W to every site, whatever their offers.
    pub(crate) fn is_idling(&self, target: Power) -> bool {
        (self.ramps.back()).is_some_and(|ramp| ramp.outcome.is_idling(target))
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
        let slowdown = outcome.age.div_duration_f64(NOMINAL_RESULT_AGE).max(1.0);
        if outcome.totals.get_site_count() > MAX_RAMP_SITE_COUNT {
            return slowdown.sqrt().recip();
        }
        let write_deviation_s = get_write_interval(&outcome.totals).as_secs_f64() / 4.0;
        let deviation_s = (slowdown * TIMING_DEVIATION_S)
            .hypot(write_deviation_s)
            .hypot(self.mean_lateness_s);
        let size_gain = (SMALL_FLEET_SITE_COUNT / f64::from(outcome.totals.get_site_count()))
            .powf(SIZE_GAIN_EXPONENT)
            .clamp(1.0, MAX_SIZE_GAIN);
        let period_gain = outcome.epoch_period.div_duration_f64(GAIN_PERIOD);
        size_gain * period_gain * GAIN_TIME_S / deviation_s
    }
}

/// Idle offers announce no demand, but they change, and the last ones are in use after the first setpoint.
fn has_changing_offers(totals: &FleetTotals) -> bool {
    totals.is_idle() || totals.get_slew_demand() > MIN_RAMP_DEMAND
}

fn get_write_interval(totals: &FleetTotals) -> Duration {
    MIN_WRITE_INTERVAL.max(WRITE_INTERVAL_PER_SITE * totals.get_site_count())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::offer::*;

    const PERIOD: Duration = Duration::from_millis(750);

    /// Takes results that arrive 20 ms after their announcements, each with a fleet demand in tolerance
    /// floors. The site's power is 0 W in all but the last, where it is 3,000 W. Returns its power at each
    /// of `times_ms` after the last announcement.
    fn sample_last_switch<const N: usize>(
        site_count: i32,
        demands: &[f64],
        times_ms: [u64; N],
    ) -> [i64; N] {
        let (mut blender, mut announced_at) = (Blender::default(), Instant(0));
        for (index, demand) in demands.iter().enumerate() {
            announced_at += PERIOD;
            let (mut lanes, mut offer) = ([0; LANE_COUNT], Offer::EMPTY);
            lanes[SITE_COUNT_LANE] = site_count;
            lanes[SLEW_DEMAND_LANE] = (demand * demand * SLEW_DEMAND_SCALE) as i32;
            if index == demands.len() - 1 {
                offer.lanes[..KNOT_COUNT].fill(3000);
            }
            let unit = LaneUnit { exponent: 0 };
            let outcome = EpochOutcome {
                totals: FleetTotals { lanes, unit },
                offer,
                age: PERIOD,
                announced_at,
                epoch_period: PERIOD,
                is_unstable: false,
            };
            blender.handle_outcome(announced_at + Duration::from_millis(20), outcome);
        }
        times_ms.map(|ms| {
            blender
                .compute_power(announced_at + Duration::from_millis(ms), Power::ZERO)
                .0
        })
    }

    #[test]
    fn only_a_first_result_applies_on_arrival_and_only_steady_results_in_one_step() {
        for (demands, expected) in [
            (&[1.0][..], [3000, 3000, 3000, 3000]),
            (&[0.0, 0.0], [0, 3000, 3000, 3000]),
            (&[0.0, 1.0], [0, 0, 1500, 3000]),
            (&[1.0, 0.0], [0, 0, 1500, 3000]),
        ] {
            let powers = sample_last_switch(10, demands, [449, 451, 1200, 1950]);
            assert_eq!(powers, expected, "demands {demands:?}");
        }
    }

    #[test]
    fn large_fleet_splits_its_step_under_high_demand_as_far_as_its_write_rate_allows() {
        for (site_count, demand, expected) in [
            (4000, 0.4, [0, 3000, 3000, 3000]),
            (4000, 1.0, [0, 1600, 1600, 3000]),
            (40_000, 1.0, [0, 3000, 3000, 3000]),
        ] {
            let powers = sample_last_switch(site_count, &[demand; 2], [449, 451, 799, 801]);
            assert_eq!(powers, expected, "{site_count} sites, demand {demand}");
        }
    }
}
