//! The leases that a site holds, and its power at every instant.
//!
//! Every result clears to its target, and so does every weighted mean of results. The weights depend
//! only on the time and on what the announcements state, so the sum over all sites is the same mean of
//! the targets and of zero. A site that hears nothing more still changes its power with all others.

use crate::offer::{FleetTotals, Offer};
use crate::reservation::Reservation;
use crate::timing::LeaseTiming;
use nexbridge_types::{GatewaySet, Instant, Power};
use std::collections::VecDeque;
use std::time::Duration;

/// Far more than overlap when announcements come once per period.
const MAX_LEASE_COUNT: usize = 32;

/// The permission to use an epoch's totals. Its instants are on this site's clock.
#[derive(Clone, Copy)]
pub struct Lease {
    /// Orders the leases of successive announcements.
    pub announced_at: Instant,
    pub start: Instant,
    pub timing: LeaseTiming,
    /// Whether the sites' powers no longer sum to the previous lease's target, which shortens the ramp.
    pub is_interrupted: bool,
    pub totals: FleetTotals,
    /// This site's term of `totals`: [`Offer::EMPTY`] if they omit it.
    pub offer: Offer,
    /// The gateways that `totals` count. Empty unless a gateway has signed the lease.
    pub gateways: GatewaySet,
    /// Whether `gateways` are a quorum. Otherwise the lease's target is zero.
    pub holds_command: bool,
    /// What is left to sites which `totals` omit, but whose leases may not have ended.
    pub reservation: Reservation,
}

impl Lease {
    /// When the ramp to 0 W starts, unless a later lease has started.
    pub fn get_end(&self) -> Instant {
        self.announced_at + self.timing.get_length()
    }

    pub fn get_target(&self, command: Power) -> Power {
        if self.holds_command {
            command - self.reservation.compute_power(command)
        } else {
            Power::ZERO
        }
    }

    /// Returns this node's term of the reservation for the sites that an epoch omits. The initiator adds the
    /// power of all sites, and each site subtracts its own.
    pub fn compute_reservation_term(&self, is_initiator: bool) -> Reservation {
        let (command, totals) = (self.reservation.command, &self.totals);
        let compute_term = |target| match (self.holds_command, is_initiator) {
            (false, _) => Power::ZERO,
            (true, false) => -totals.compute_site_power(&self.offer, target),
            (true, true) => totals.clamp_power(target),
        };
        Reservation {
            command,
            power: compute_term(self.get_target(command)),
            lowest_power: compute_term(Power(i64::MIN)),
            highest_power: compute_term(Power(i64::MAX)),
        }
    }

    fn build_ramp(&self) -> Ramp<'_> {
        let duration = if self.is_interrupted {
            self.timing.get_switch_duration()
        } else {
            self.timing.get_ramp_duration()
        };
        Ramp {
            destination: Some(self),
            start: self.start,
            duration,
            step_interval: self.timing.get_step_interval(self.totals.get_site_count()),
        }
    }

    fn build_final_ramp(&self) -> Ramp<'_> {
        // On a slow mesh an island's lease ends before that of a merge can start. Its flows sum to zero at
        // any weight, so nothing requires a fast ramp and its errors.
        let duration = if self.holds_command || self.timing.ends_within_transient() {
            self.timing.get_switch_duration()
        } else {
            self.timing.latency * 2
        };
        Ramp {
            destination: None,
            start: self.get_end(),
            duration,
            ..self.build_ramp()
        }
    }
}

/// A change from whatever the site delivers to a lease, or to 0 W.
struct Ramp<'a> {
    destination: Option<&'a Lease>,
    start: Instant,
    duration: Duration,
    step_interval: Duration,
}

impl Ramp<'_> {
    /// The first step is at `start`.
    fn compute_weight(&self, time: Instant) -> f64 {
        let elapsed = time - self.start + self.step_interval;
        elapsed.div_duration_f64(self.duration).min(1.0)
    }

    fn find_last_step(&self, time: Instant) -> Instant {
        let remainder_ns = (time - self.start).as_nanos() % self.step_interval.as_nanos();
        Instant(time.0 - (remainder_ns / 1_000) as u64)
    }
}

#[derive(Default)]
pub(crate) struct Schedule {
    /// In the order of their announcements.
    leases: VecDeque<Lease>,
}

impl Schedule {
    /// Takes leases in any order. One with the `announced_at` of another replaces it.
    pub(crate) fn insert_lease(&mut self, now: Instant, lease: Lease) {
        self.remove_lease(lease.announced_at);
        let index = (self.leases).partition_point(|other| other.announced_at < lease.announced_at);
        self.leases.insert(index, lease);
        // A lease cancels the earlier ones that would start after it.
        for index in (1..self.leases.len()).rev() {
            if self.leases[index - 1].start >= self.leases[index].start {
                self.leases.remove(index - 1);
            }
        }
        // An offer reports the power at the start of its epoch, which is less than a lease ago.
        let is_complete = |lease: &Lease| {
            lease.start + lease.build_ramp().duration + lease.timing.get_length() <= now
        };
        let first_needed = self.leases.iter().rposition(is_complete).unwrap_or(0);
        let excess_count = self.leases.len().saturating_sub(MAX_LEASE_COUNT);
        self.leases.drain(..first_needed.max(excess_count));
    }

    pub(crate) fn remove_lease(&mut self, announced_at: Instant) {
        (self.leases).retain(|lease| lease.announced_at != announced_at);
    }

    pub(crate) fn clear(&mut self) {
        self.leases.clear();
    }

    pub(crate) fn update_quorums(&mut self, is_quorum: impl Fn(GatewaySet) -> bool) {
        for lease in &mut self.leases {
            lease.holds_command = is_quorum(lease.gateways);
        }
    }

    /// The newest lease, which may not have started, unless it has ended at `time`.
    pub(crate) fn get_newest_lease(&self, time: Instant) -> Option<&Lease> {
        self.leases.back().filter(|lease| time < lease.get_end())
    }

    /// In the order of their starts.
    fn iterate_ramps(&self) -> impl DoubleEndedIterator<Item = Ramp<'_>> {
        self.leases.iter().enumerate().flat_map(|(index, lease)| {
            let successor = self.leases.get(index + 1);
            // An initiator may start a lease exactly at the end of the previous one. The margin keeps
            // sites from disagreeing about that.
            let latest_start = lease.get_end() + lease.timing.get_switch_duration() / 2;
            let ends = successor.is_none_or(|successor| successor.start > latest_start);
            std::iter::once(lease.build_ramp()).chain(ends.then(|| lease.build_final_ramp()))
        })
    }

    /// Returns the last instant up to `time` of the grid on which all sites write.
    pub(crate) fn find_last_step(&self, time: Instant) -> Option<Instant> {
        let newest = self.iterate_ramps().rfind(|ramp| ramp.start <= time)?;
        Some(newest.find_last_step(time))
    }

    /// Returns the first instant of that grid after `time`.
    pub(crate) fn find_next_step(&self, time: Instant) -> Option<Instant> {
        let mut next_step = None;
        for ramp in self.iterate_ramps() {
            if ramp.start > time {
                return Some(next_step.map_or(ramp.start, |step: Instant| step.min(ramp.start)));
            }
            // The added microsecond covers the truncation of the interval.
            next_step =
                Some(ramp.find_last_step(time) + ramp.step_interval + Duration::from_micros(1));
        }
        next_step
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
        let is_regular = !(self.leases.iter().rev().take(2)).any(|lease| lease.is_interrupted)
            && newest.holds_command == previous.holds_command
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
        self.blend_leases(time, command, |ramp| ramp.compute_weight(time))
    }

    /// The same with each ramp one step behind. None then starts with a jump, so sites that disagree slightly about
    /// `time` still have powers that cancel.
    pub(crate) fn compute_continuous_power(&self, time: Instant, command: Power) -> Power {
        self.blend_leases(time, command, |ramp| {
            (time - ramp.start).div_duration_f64(ramp.duration).min(1.0)
        })
    }

    fn blend_leases(
        &self,
        time: Instant,
        command: Power,
        get_weight: impl Fn(&Ramp) -> f64,
    ) -> Power {
        // Each ramp takes its weight from the earlier ones, the oldest first.
        let (mut power, mut assigned_weight) = (0.0, 0.0);
        for ramp in self.iterate_ramps().rev().filter(|ramp| ramp.start <= time) {
            let weight = (get_weight(&ramp) - assigned_weight).max(0.0);
            assigned_weight += weight;
            if let Some(lease) = ramp.destination.filter(|_| weight > 0.0) {
                let cleared =
                    (lease.totals).compute_site_power(&lease.offer, lease.get_target(command));
                power += weight * cleared.0 as f64;
            }
        }
        Power(power.round() as i64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::offer::*;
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
        let is_interrupted = rng.random_bool(0.3);
        offers.map(|offer| Lease {
            announced_at,
            start,
            timing: LeaseTiming::new(Duration::from_millis(750), Duration::from_millis(500)),
            is_interrupted,
            totals,
            offer,
            gateways: GatewaySet(1),
            holds_command: true,
            reservation: Default::default(),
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
