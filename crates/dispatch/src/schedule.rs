//! The leases that a site holds, and its power at every instant.
//!
//! Every result clears to its target, and so does every weighted mean of results. The weights depend
//! only on the time and on what the announcements state, so the sum over all sites is the same mean of
//! the targets and of zero. A site that hears nothing more still changes its power with all others.

use crate::lease::Lease;
use crate::timing::INSTANT_MARGIN;
use crate::timing::{LeaseTimes, find_grid_instant};
use nexbridge_types::{GatewaySet, Instant, Power};
use std::collections::VecDeque;
use std::time::Duration;

/// Far more than overlap when announcements come once per period.
const MAX_LEASE_COUNT: usize = 32;

/// A change from whatever the site delivers to a lease, or to 0 W.
struct Ramp<'a> {
    destination: Option<&'a Lease>,
    start: Instant,
    duration: Duration,
    /// Those of the lease that starts or ends.
    times: &'a LeaseTimes,
}

impl<'a> Ramp<'a> {
    fn from_start(lease: &'a Lease) -> Self {
        Self {
            destination: Some(lease),
            start: lease.times.start,
            duration: lease.times.ramp_duration,
            times: &lease.times,
        }
    }

    fn from_end(lease: &'a Lease) -> Self {
        Self {
            destination: None,
            start: lease.times.end,
            duration: lease.times.final_ramp_duration,
            times: &lease.times,
        }
    }

    /// The first step is at `start`.
    fn compute_weight(&self, time: Instant) -> f64 {
        let elapsed = time - self.start + self.times.step_interval;
        elapsed.div_duration_f64(self.duration).min(1.0)
    }

    /// The same one step behind, so that the ramp does not start with a jump.
    fn compute_continuous_weight(&self, time: Instant) -> f64 {
        (time - self.start).div_duration_f64(self.duration).min(1.0)
    }

    /// Iterates over the instants from `start` on at which the destination's holds may end.
    fn iterate_hold_ends(&self) -> impl Iterator<Item = Instant> {
        let holds = self
            .destination
            .into_iter()
            .flat_map(|lease| (lease.holds.into_iter()).chain(lease.own_hold.map(|own| own.hold)));
        let ends = holds.flat_map(|hold| hold.list_changes());
        ends.filter(|end| *end >= self.start)
    }
}

#[derive(Clone, Default)]
pub struct Schedule {
    /// In the order of their announcements.
    leases: VecDeque<Lease>,
    /// If true, a lease without the gateway majority assigns no power.
    pub(crate) is_quorum_required: bool,
}

impl Schedule {
    /// Takes leases in any order. One with the `announced_at` of another replaces it.
    pub fn insert_lease(&mut self, now: Instant, mut lease: Lease) {
        self.remove_lease(lease.announced_at);
        // The survivors count on this site's power until `lease` starts, even if it has since heard an island's lease.
        if lease.own_hold.is_some() {
            (self.leases).retain(|other| {
                other.times.start <= now || other.holds_command == lease.holds_command
            });
            if self.get_newest_lease(now).is_some() {
                self.extend_lease(lease.times.start);
            }
        }
        // Nor may an island's later lease replace that power by a ramp of its own.
        let held = (self.leases.iter()).filter(|other| other.holds_command && !lease.holds_command);
        let hold_ends = held.filter_map(|other| {
            Some(
                other.own_hold?.hold.latest_end.max(other.times.start)
                    + other.timing.get_switch_duration(),
            )
        });
        lease.times.start = hold_ends
            .fold(lease.times.start, Instant::max)
            .min(lease.times.end);
        let index = (self.leases).partition_point(|other| other.announced_at < lease.announced_at);
        self.leases.insert(index, lease);
        // A lease cancels the earlier ones that would start after it.
        for index in (1..self.leases.len()).rev() {
            if self.leases[index - 1].times.start >= self.leases[index].times.start {
                self.leases.remove(index - 1);
            }
        }
        // An offer reports the power at the start of its epoch, which is less than a lease ago.
        let is_complete = |lease: &Lease| {
            lease.times.start + lease.times.ramp_duration + lease.timing.get_length() <= now
        };
        let first_needed = self.leases.iter().rposition(is_complete).unwrap_or(0);
        let excess_count = self.leases.len().saturating_sub(MAX_LEASE_COUNT);
        self.leases.drain(..first_needed.max(excess_count));
    }

    pub(crate) fn is_usable(&self, lease: &Lease) -> bool {
        lease.holds_command || !self.is_quorum_required
    }

    fn remove_lease(&mut self, announced_at: Instant) {
        (self.leases).retain(|lease| lease.announced_at != announced_at);
    }

    /// Postpones the end of the newest lease to `end`.
    pub fn extend_lease(&mut self, end: Instant) {
        if let Some(lease) = self.leases.back_mut() {
            lease.times.end = lease.times.end.max(end);
        }
    }

    pub(crate) fn update_quorums(&mut self, is_quorum: impl Fn(GatewaySet) -> bool) {
        for lease in &mut self.leases {
            lease.holds_command = is_quorum(lease.gateways);
        }
    }

    /// The newest lease, which may not have started, unless it has ended at `time`.
    pub fn get_newest_lease(&self, time: Instant) -> Option<&Lease> {
        self.leases.back().filter(|lease| time < lease.times.end)
    }

    /// The lease toward which the site's power moves at `time`.
    pub fn find_running_lease(&self, time: Instant) -> Option<&Lease> {
        self.iterate_started_ramps(time).next()?.destination
    }

    /// Iterates over the leases that have a weight at `time` or will have one.
    pub(crate) fn iterate_effective_leases(&self, time: Instant) -> impl Iterator<Item = &Lease> {
        let is_complete = |lease: &Lease| lease.times.start + lease.times.ramp_duration <= time;
        let first_index = self.leases.iter().rposition(is_complete).unwrap_or(0);
        (self.leases.range(first_index..))
            .filter(move |lease| time < lease.times.end + lease.times.final_ramp_duration)
    }

    /// In the order of their starts.
    fn iterate_ramps(&self) -> impl DoubleEndedIterator<Item = Ramp<'_>> {
        self.leases.iter().enumerate().flat_map(|(index, lease)| {
            let successor = self.leases.get(index + 1);
            // An initiator may start a lease exactly at the end of the previous one. The margin keeps
            // sites from disagreeing about that.
            let latest_start =
                lease.times.end + INSTANT_MARGIN.max(lease.timing.get_switch_duration() / 2);
            let ends = successor.is_none_or(|successor| successor.times.start > latest_start);
            std::iter::once(Ramp::from_start(lease)).chain(ends.then(|| Ramp::from_end(lease)))
        })
    }

    fn iterate_started_ramps(&self, time: Instant) -> impl Iterator<Item = Ramp<'_>> {
        self.iterate_ramps()
            .rev()
            .filter(move |ramp| ramp.start <= time)
    }

    /// Returns the last instant up to `time` at which all sites may change their power: the start of a ramp, one of
    /// its steps, or the end of a hold.
    pub(crate) fn find_last_step(&self, time: Instant) -> Option<Instant> {
        let newest = self.iterate_started_ramps(time).next()?;
        let hold_ends = newest.iterate_hold_ends().filter(|end| *end <= time);
        hold_ends
            .chain([newest.start, newest.times.find_last_step(time)])
            .max()
    }

    /// Returns the first such instant after `time`.
    pub(crate) fn find_next_step(&self, time: Instant) -> Option<Instant> {
        let step = self.iterate_started_ramps(time).next().and_then(|newest| {
            let step = newest.times.find_last_step(time) + newest.times.step_interval;
            (newest.iterate_hold_ends().filter(|end| *end > time))
                .chain([step])
                .min()
        });
        self.align_with_next_start(time, step)
    }

    /// Returns the first instant after `time` at which all sites restart their revert timers. While they charge
    /// each other, that is every step, because the sum of lost sites that stop at different instants has no bound.
    pub(crate) fn find_next_renewal(&self, time: Instant, command: Power) -> Option<Instant> {
        let lease = self.leases.back()?;
        if time < lease.times.end
            && lease.totals.has_counterflows(lease.get_target(command))
            && let Some(step) = self.find_next_step(time)
        {
            return Some(step);
        }
        let period = lease.timing.period;
        let renewal_at = find_grid_instant(lease.times.renewal_at, period, time) + period;
        // The ramps' own estimate of that instant spares a second write.
        let step = self.find_next_step(renewal_at - INSTANT_MARGIN);
        Some(
            step.filter(|step| time < *step && *step < renewal_at + INSTANT_MARGIN)
                .unwrap_or(renewal_at),
        )
    }

    /// Returns the start of the first ramp after `time`, unless `step` is distinctly earlier.
    fn align_with_next_start(&self, time: Instant, step: Option<Instant>) -> Option<Instant> {
        let mut starts = self.iterate_ramps().map(|ramp| ramp.start);
        let start = starts.find(|start| *start > time);
        (step.filter(|step| start.is_none_or(|start| *step + INSTANT_MARGIN < start))).or(start)
    }

    /// Returns the rate in W/s at which the newest lease changes the site's power, if the leases are recent and
    /// regular. Its ramp spans two periods, so it replaces the lease before the previous one. Both clear to one
    /// target, so the rates of all sites sum to zero.
    pub(crate) fn compute_trend(&self, now: Instant, command: Power) -> f64 {
        let mut leases = self.leases.iter().rev();
        let Some((newest, previous)) = leases.next().zip(leases.nth(1)) else {
            return 0.0;
        };
        let period = newest.timing.period;
        let is_regular = !(self.leases.iter().rev().take(2)).any(|lease| lease.is_switch())
            && newest.holds_command == previous.holds_command
            && self.is_usable(newest)
            && newest.totals.get_site_count() == previous.totals.get_site_count()
            && now - previous.announced_at < 5 * period;
        let [power, previous_power] = [newest, previous].map(|lease| {
            (lease.totals).compute_site_power(&lease.offer, lease.get_target(command))
        });
        let interval = (newest.announced_at - previous.announced_at).max(period);
        f64::from(is_regular) * (power - previous_power).0 as f64 / interval.as_secs_f64()
    }

    /// Returns the power to write at `time`. It changes only at the instants of the grid.
    pub(crate) fn compute_power(&self, time: Instant, command: Power) -> Power {
        (self.find_last_step(time)).map_or(Power::ZERO, |step_at| {
            self.interpolate_power(step_at, command)
        })
    }

    /// Returns the weighted mean at `time` of the site's power under each lease, and of zero.
    pub(crate) fn interpolate_power(&self, time: Instant, command: Power) -> Power {
        self.blend_leases(time, Ramp::compute_weight, |lease| {
            lease.compute_site_power(time, command)
        })
    }

    /// The same with each ramp one step behind. None then starts with a jump, so sites that disagree slightly about
    /// `time` still have powers that cancel.
    pub fn compute_continuous_power(&self, time: Instant, command: Power) -> Power {
        self.blend_leases(time, Ramp::compute_continuous_weight, |lease| {
            lease.compute_site_power(time, command)
        })
    }

    /// Returns the site's share of `command` at `time`, or after a switch that is announced, as if no site held
    /// any power.
    pub fn compute_share(&self, time: Instant, command: Power) -> Power {
        self.blend_shares(time, |lease| {
            (lease.totals).compute_site_power(&lease.offer, lease.get_target(command))
        })
    }

    /// Returns the sum of [`Self::compute_share`] over all sites that the leases count.
    pub fn compute_total_share(&self, time: Instant, command: Power) -> Power {
        self.blend_shares(time, |lease| {
            lease.totals.clamp_power(lease.get_target(command))
        })
    }

    fn blend_shares(&self, time: Instant, compute_power: impl Fn(&Lease) -> Power) -> Power {
        let switch = self.leases.iter().rfind(|lease| lease.is_switch());
        let time = switch.map_or(time, |lease| {
            time.max(lease.times.start + lease.times.ramp_duration)
        });
        self.blend_leases(time, Ramp::compute_continuous_weight, compute_power)
    }

    fn blend_leases<'a>(
        &'a self,
        time: Instant,
        compute_weight: impl Fn(&Ramp<'a>, Instant) -> f64,
        compute_power: impl Fn(&Lease) -> Power,
    ) -> Power {
        // Each ramp takes its weight from the earlier ones, the oldest first.
        let (mut power, mut assigned_weight) = (0.0, 0.0);
        for ramp in self.iterate_started_ramps(time) {
            let weight = (compute_weight(&ramp, time) - assigned_weight).max(0.0);
            assigned_weight += weight;
            if let Some(lease) =
                (ramp.destination).filter(|lease| weight > 0.0 && self.is_usable(lease))
            {
                power += weight * compute_power(lease).0 as f64;
            }
        }
        Power(power.round() as i64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::offer::*;
    use crate::timing::LeaseTiming;
    use rand::seq::SliceRandom;
    use rand::{Rng, SeedableRng};

    const COMMAND: Power = Power(90_000);
    const SITE_COUNT: usize = 3;

    /// Returns each site's copy of a lease whose random balancing flows far exceed `COMMAND`.
    fn draw_leases(announced_ms: u64, rng: &mut impl Rng) -> [Lease; SITE_COUNT] {
        let mut totals = FleetTotals {
            topic: crate::Topic::NONE,
            lanes: [0; LANE_COUNT],
            unit: LaneUnit { exponent: 0 },
        };
        let offers = [(); SITE_COUNT].map(|()| {
            let mut offer = Offer::EMPTY;
            offer.lanes[..KNOT_COUNT].fill(rng.random_range(-900_000..900_000));
            offer.lanes[0] = -1_000_000;
            offer.lanes[KNOT_COUNT - 1] = 1_000_000;
            for (total, lane) in totals.lanes.iter_mut().zip(offer.lanes) {
                *total += lane;
            }
            offer
        });
        let announced_at = Instant(announced_ms * 1_000);
        let start = announced_at + Duration::from_millis(rng.random_range(300..1_200));
        let is_switch = rng.random_bool(0.3);
        let timing = LeaseTiming::new(Duration::from_millis(750), Duration::from_millis(500));
        offers.map(|offer| {
            let mut lease = Lease::new(announced_at, timing, totals, offer);
            lease.times.end = announced_at + Duration::from_millis(2_475);
            lease.times.renewal_at = start;
            lease.with_start(start, is_switch)
        })
    }

    #[test]
    fn sum_is_the_command_during_leases_and_between_it_and_zero_across_gaps_in_any_arrival_order() {
        let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for _ in 0..50 {
            let leases = [0, 750, 850, 1_600, 8_000, 8_750].map(|ms| draw_leases(ms, rng));
            let schedules: [Schedule; SITE_COUNT] = std::array::from_fn(|site_index| {
                let mut copies = leases.map(|copies| copies[site_index]);
                copies.shuffle(rng);
                let mut schedule = Schedule::default();
                for lease in copies {
                    schedule.insert_lease(Instant(0), lease);
                }
                schedule
            });
            for time_ms in (0..14_000).step_by(10) {
                let sum_w: i64 = (schedules.iter())
                    .map(|schedule| schedule.compute_power(Instant(time_ms * 1_000), COMMAND).0)
                    .sum();
                let expected = match time_ms {
                    3_600..4_050 => COMMAND.0 - 3..=COMMAND.0 + 3,
                    4_200..8_000 | 11_350.. => 0..=0,
                    _ => -3..=COMMAND.0 + 3,
                };
                assert!(expected.contains(&sum_w), "{sum_w} W at {time_ms} ms");
            }
        }
    }
}
