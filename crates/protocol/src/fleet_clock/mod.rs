//! The fleet time, which the initiator announces and every node extrapolates.
//!
//! A step of fleet time books energy to other intervals, so a node prefers, in this order, the time
//! that other nodes carry, the time that it saved during the same boot, and a vote of the wall clocks.
//! See `journal/fleet-time.md`.

mod saved;
mod vote;

pub use saved::{ClockReading, SavedClock};
pub use vote::{Ballot, Ballots};

use nexbridge_types::{FleetParameters, FleetTime, Instant};
use rand::Rng;
use std::time::Duration;

/// A gateway that is the initiator corrects fleet time toward its wall clock by at most 1 part in this.
const SLEW_DIVISOR: i64 = 5_000;
/// A wall clock that is further from fleet time is taken to be wrong, and corrects nothing.
const MAX_SLEWED_ERROR_US: u64 = 300_000_000;
/// A smaller backward correction is noise in the delay estimate, and the clock waits it out.
const MAX_HELD_CORRECTION_MS: u64 = 1_000;
/// Two fleet times that are at most this far apart are the same time.
const TOLERANCE_US: u64 = 250_000;
/// A time that a peer returns keeps its rank if the round trip is this close to its estimate.
const MAX_ROUND_TRIP_ERROR_US: u64 = 100_000;
/// A follower corrects 1 part in this of its difference from each announcement.
const SMOOTHING_DIVISOR: i64 = 4;
/// A node that takes over sooner after it has taken a peer's time has that time confirmed first, since
/// several datagrams that agree may all have been queued during one pause.
const CONFIRMATION_PERIOD: Duration = Duration::from_secs(5);

/// Decides between two fleet times that differ. The higher rank wins, and the initiator's at a tie.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum TimeRank {
    /// From datagrams that may have been queued during a pause.
    #[default]
    Unconfirmed = 1,
    /// From a vote in a component with a minority of the sites.
    Voted,
    /// From a clock that was saved during the same boot.
    Restored,
    /// Once shared by a majority of the sites.
    Carried,
    /// Shared by a majority of the sites in the newest epoch.
    Majority,
}

impl TimeRank {
    pub const ALL: [Self; 5] = [
        Self::Unconfirmed,
        Self::Voted,
        Self::Restored,
        Self::Carried,
        Self::Majority,
    ];
}

/// The fleet time at the start of an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AnnouncedTime {
    Known(FleetTime, TimeRank),
    /// Neither the sender nor any node that it has heard from in this epoch has a time.
    Unknown(Ballots),
}

impl AnnouncedTime {
    pub fn get_time(&self) -> Option<FleetTime> {
        match *self {
            Self::Known(time, _) => Some(time),
            Self::Unknown(_) => None,
        }
    }
}

#[derive(Default)]
pub struct FleetClock {
    /// Fleet time minus monotonic time, in microseconds.
    offset_us: Option<i64>,
    rank: TimeRank,
    latest_reported: FleetTime,
    reading: Option<(Instant, ClockReading)>,
    saved: Option<SavedClock>,
    first_vote_at: Option<Instant>,
    /// When the clock was last set from a peer.
    adopted_at: Option<Instant>,
}

impl FleetClock {
    pub fn get_time(&self, instant: Instant) -> Option<FleetTime> {
        self.offset_us
            .map(|offset_us| apply_offset(instant, offset_us))
    }

    /// Like `get_time`, but successive values do not decrease, short of a step.
    pub fn report_time(&mut self, now: Instant) -> Option<FleetTime> {
        let time = self.get_time(now)?;
        if time > self.latest_reported || self.latest_reported.0 - time.0 > MAX_HELD_CORRECTION_MS {
            self.latest_reported = time;
        }
        Some(self.latest_reported)
    }

    /// Takes the clock that an earlier process saved, before the first reading.
    pub fn restore(&mut self, saved: SavedClock) {
        self.saved = Some(saved);
    }

    /// Slews toward the wall clock if `is_reference`. Returns a clock to save, if one is due.
    pub fn handle_reading(
        &mut self,
        now: Instant,
        reading: ClockReading,
        is_reference: bool,
    ) -> Option<SavedClock> {
        let previous = self.reading.replace((now, reading));
        let Some(offset_us) = &mut self.offset_us else {
            let time = self.saved?.continue_time(&reading)?;
            self.set_time(now, time, TimeRank::Restored);
            return None;
        };
        let error_us = compute_offset_us(now, reading.wall_time) - *offset_us;
        if let Some((read_at, _)) = previous
            && is_reference
            && error_us.unsigned_abs() <= MAX_SLEWED_ERROR_US
        {
            let limit_us = (now - read_at).as_micros().min(10_000_000) as i64 / SLEW_DIVISOR;
            *offset_us += error_us.clamp(-limit_us, limit_us);
        }
        let current = SavedClock {
            fleet_time: self.get_time(now)?,
            reading,
        };
        let is_due = self.rank > TimeRank::Unconfirmed
            && self.saved.is_none_or(|saved| saved.is_outdated(&current));
        is_due.then(|| *self.saved.insert(current))
    }

    /// Must precede the first epoch of each term of this node.
    pub fn start_term(&mut self, now: Instant) {
        if self
            .adopted_at
            .is_some_and(|time| now - time < CONFIRMATION_PERIOD)
        {
            self.rank = TimeRank::Unconfirmed;
        }
    }

    /// Returns the time for an epoch that this node initiates.
    pub fn start_epoch(&self, started_at: Instant, rng: &mut impl Rng) -> AnnouncedTime {
        self.get_ranked_time(started_at).unwrap_or_else(|| {
            let mut ballots = Ballots::default();
            self.cast_ballot(started_at, &mut ballots, rng);
            AnnouncedTime::Unknown(ballots)
        })
    }

    /// Takes the time of an epoch that this node joins. Returns whether it has instead put its own time
    /// or its ballot into `announced`, which must then reach the initiator.
    pub fn join_epoch(
        &mut self,
        started_at: Instant,
        announced: &mut AnnouncedTime,
        rng: &mut impl Rng,
    ) -> bool {
        match (&mut *announced, self.offset_us) {
            (AnnouncedTime::Unknown(ballots), None) => {
                self.cast_ballot(started_at, ballots, rng);
                return true;
            }
            (AnnouncedTime::Unknown(_), Some(_)) => {}
            (AnnouncedTime::Known(_, TimeRank::Unconfirmed), Some(_))
                if self.rank > TimeRank::Unconfirmed => {}
            (&mut AnnouncedTime::Known(time, rank), offset_us) => {
                if let (Some(offset_us), Some(error_us)) =
                    (offset_us, self.find_small_error_us(started_at, time))
                {
                    self.offset_us = Some(offset_us + error_us / SMOOTHING_DIVISOR);
                    self.rank = self.rank.min(TimeRank::Carried).max(rank);
                    return false;
                }
                if offset_us.is_none() || rank >= self.rank {
                    self.set_time(started_at, time, TimeRank::Unconfirmed);
                    self.adopted_at = Some(started_at);
                    return false;
                }
            }
        }
        *announced = self.get_ranked_time(started_at).unwrap_or(*announced);
        true
    }

    /// Merges a peer's version of an open epoch's time into this node's. Each comes with the start of
    /// the epoch that its holder estimates. Returns whether `announced` must now reach the initiator.
    pub fn merge_peer_time(
        &mut self,
        (started_at, announced): (Instant, &mut AnnouncedTime),
        (peer_started_at, peer_time): (Instant, &AnnouncedTime),
    ) -> bool {
        let (time, rank) = match (&mut *announced, *peer_time) {
            (AnnouncedTime::Unknown(ballots), AnnouncedTime::Unknown(peer_ballots)) => {
                ballots.merge(&peer_ballots);
                return true;
            }
            (AnnouncedTime::Unknown(_), AnnouncedTime::Known(time, rank)) => (time, rank),
            (AnnouncedTime::Known(_, own_rank), AnnouncedTime::Known(time, rank))
                if rank > *own_rank =>
            {
                (time, rank)
            }
            (AnnouncedTime::Known(..), _) => return false,
        };
        // The estimates differ by the error of the delay estimates in both directions.
        let is_accurate = started_at.0.abs_diff(peer_started_at.0) <= MAX_ROUND_TRIP_ERROR_US;
        let rank = if is_accurate {
            rank
        } else {
            TimeRank::Unconfirmed
        };
        if self.offset_us.is_none() || rank > self.rank {
            self.adopted_at = Some(started_at);
            self.set_time(
                Instant(started_at.0.midpoint(peer_started_at.0)),
                time,
                rank,
            );
        }
        *announced = self.get_ranked_time(started_at).unwrap_or(*announced);
        true
    }

    /// Takes an epoch of this node's own that has finished with `site_count` sites. Until the term
    /// `is_established`, another initiator may still compete, and a better time may still arrive.
    pub fn finish_epoch(
        &mut self,
        (started_at, announced): (Instant, &AnnouncedTime),
        site_count: u32,
        is_established: bool,
        parameters: &FleetParameters,
    ) {
        let is_majority = site_count > parameters.site_count / 2;
        if let (AnnouncedTime::Unknown(ballots), None) = (announced, self.offset_us)
            && site_count > 0
            && is_established
        {
            let waited = started_at - *self.first_vote_at.get_or_insert(started_at);
            let node_count =
                parameters.site_count as usize + parameters.gateways.0.count_ones() as usize;
            let own_time = self.estimate_time(started_at);
            if let Some(time) = ballots.decide_time(own_time, node_count, is_majority, waited) {
                self.set_time(started_at, time, TimeRank::Voted);
            }
        }
        self.rank = match is_majority {
            true if is_established || self.rank > TimeRank::Unconfirmed => TimeRank::Majority,
            _ => self.rank.min(TimeRank::Carried),
        };
    }

    fn get_ranked_time(&self, instant: Instant) -> Option<AnnouncedTime> {
        Some(AnnouncedTime::Known(self.get_time(instant)?, self.rank))
    }

    fn cast_ballot(&self, started_at: Instant, ballots: &mut Ballots, rng: &mut impl Rng) {
        if let Some(time) = self.estimate_time(started_at) {
            ballots.insert(Ballot::new(time, rng));
        }
    }

    fn set_time(&mut self, instant: Instant, time: FleetTime, rank: TimeRank) {
        (self.offset_us, self.rank) = (Some(compute_offset_us(instant, time)), rank);
    }

    /// Returns `time` minus this clock's time at `instant`, if that is within the tolerance.
    fn find_small_error_us(&self, instant: Instant, time: FleetTime) -> Option<i64> {
        Some(compute_offset_us(instant, time) - self.offset_us?)
            .filter(|error_us| error_us.unsigned_abs() <= TOLERANCE_US)
    }

    /// Returns the fleet time that this node's wall clock suggests, unless it is known to be wrong.
    pub fn estimate_time(&self, instant: Instant) -> Option<FleetTime> {
        let (read_at, reading) = self.reading?;
        let time = match self.saved {
            Some(saved) => saved.estimate_time(&reading)?,
            None => reading.wall_time,
        };
        Some(apply_offset(instant, compute_offset_us(read_at, time)))
    }
}

/// Uses the middle of the millisecond, so that handing the clock on does not bias it.
fn compute_offset_us(instant: Instant, time: FleetTime) -> i64 {
    time.0 as i64 * 1_000 + 500 - instant.0 as i64
}

fn apply_offset(instant: Instant, offset_us: i64) -> FleetTime {
    FleetTime((instant.0 as i64 + offset_us).max(0) as u64 / 1_000)
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::SeedableRng;

    #[test]
    fn announcements_from_one_queue_do_not_confirm_the_time_of_a_new_initiator() {
        let rng = &mut rand_chacha::ChaCha12Rng::seed_from_u64(0);
        for (delay_s, expected_rank) in [(0, TimeRank::Unconfirmed), (6, TimeRank::Majority)] {
            let (mut clock, read_at) = (FleetClock::default(), Instant(10_000_000));
            for time_ms in [50_000, 50_010] {
                let mut announced = AnnouncedTime::Known(FleetTime(time_ms), TimeRank::Majority);
                clock.join_epoch(read_at, &mut announced, rng);
            }
            clock.start_term(read_at + Duration::from_secs(delay_s));
            assert_eq!(clock.rank, expected_rank);
        }
    }
}
