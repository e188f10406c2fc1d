//! The vote of the wall clocks, for a component in which no node has the fleet time.

use nexbridge_types::FleetTime;
use rand::Rng;
use std::time::Duration;

/// Ballots this close to the median agree with it. A hardware clock counts whole seconds.
const AGREEMENT_MS: u64 = 2_000;
/// Fewer clocks decide only if they are a majority of the fleet's nodes.
const QUORUM: usize = 3;
/// A minority of the sites waits this long for more clocks, or for a node that has the time.
const MINORITY_DELAY: Duration = Duration::from_secs(10);
/// Clocks that disagree get this long to synchronize. Then their median decides.
const AGREEMENT_TIMEOUT: Duration = Duration::from_secs(240);

/// The upper 16 bits are a key, drawn at random for each epoch. The others are the voter's estimate of the
/// fleet time at the start of the epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ballot(pub u64);

impl Ballot {
    const TIME_MASK: u64 = (1 << 48) - 1;

    pub(super) fn new(time: FleetTime, rng: &mut impl Rng) -> Self {
        Self(rng.random::<u64>() & !Self::TIME_MASK | time.0.min(Self::TIME_MASK))
    }

    fn get_time(&self) -> FleetTime {
        FleetTime(self.0 & Self::TIME_MASK)
    }
}

/// The ballots with the lowest keys, in order: a uniform sample of the voters. Merging is idempotent, so
/// a ballot counts once however many paths it takes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Ballots {
    items: [Ballot; Self::CAPACITY],
    length: usize,
}

impl Ballots {
    pub const CAPACITY: usize = 15;

    pub fn as_slice(&self) -> &[Ballot] {
        &self.items[..self.length]
    }

    pub fn insert(&mut self, ballot: Ballot) {
        if let Err(index @ ..Self::CAPACITY) = self.as_slice().binary_search(&ballot) {
            self.length = (self.length + 1).min(Self::CAPACITY);
            self.items[index..self.length].rotate_right(1);
            self.items[index] = ballot;
        }
    }

    pub(super) fn merge(&mut self, other: &Self) {
        for ballot in other.as_slice() {
            self.insert(*ballot);
        }
    }

    /// Returns the time on which two thirds of the ballots agree. If `own_time` agrees too, it is the
    /// result, because no link delay has affected it. `waited` counts from the first attempt.
    pub(super) fn decide_time(
        &self,
        own_time: Option<FleetTime>,
        node_count: usize,
        is_majority: bool,
        waited: Duration,
    ) -> Option<FleetTime> {
        let mut times: Vec<_> = self.as_slice().iter().map(Ballot::get_time).collect();
        times.sort_unstable();
        // Of two middle values the earlier is safer: a closed interval can never be opened again.
        let median = *times.get(times.len().checked_sub(1)? / 2)?;
        let is_agreeing = |time: &FleetTime| time.0.abs_diff(median.0) <= AGREEMENT_MS;
        // Waiting delays settlement and books energy late, so it must not cost much more than the error.
        let tolerance_ms = AGREEMENT_MS + waited.as_millis() as u64 / 2;
        let is_supporting = |time: &FleetTime| time.0.abs_diff(median.0) <= tolerance_ms;
        let support = match waited < AGREEMENT_TIMEOUT {
            true => times.iter().copied().filter(is_supporting).count(),
            false => times.len(),
        };
        let is_decided = support * 3 >= times.len() * 2
            && support >= QUORUM.min(node_count / 2 + 1)
            && (is_majority || waited >= MINORITY_DELAY);
        is_decided.then(|| own_time.filter(is_agreeing).unwrap_or(median))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn wait_for_split_clocks_grows_with_their_difference() {
        for (difference_ms, expected_wait_s) in
            [(2_000, 0), (3_000, 2), (47_000, 90), (300_000, 240)]
        {
            let mut ballots = Ballots::default();
            for key in 0..8 {
                ballots.insert(Ballot(key << 48 | (1_000_000 + key % 2 * difference_ms)));
            }
            let decision = (0..300).find_map(|wait_s| {
                let time = ballots.decide_time(None, 8, true, Duration::from_secs(wait_s))?;
                Some((wait_s, time))
            });
            assert_eq!(decision, Some((expected_wait_s, FleetTime(1_000_000))));
        }
    }
}
