//! The length of datagrams that a path carries, which may silently drop long ones.
//!
//! Like the black hole detection of RFC 8899, it needs no ICMP. It sends no probes either: the evidence is a segment
//! that is lost again and again while other datagrams arrive. See `journal/real-links.md`.

use crate::wire::MAX_DATAGRAM_LENGTH;
use nexbridge_types::Instant;
use std::time::Duration;

/// The limits at which the longest datagram takes two and three fragments. The last fits an MTU of 576 bytes.
const REDUCED_LENGTHS: [usize; 2] = [660, 528];
/// The link then tries the full length again.
const LIMIT_LIFETIME: Duration = Duration::from_secs(600);
/// The other streams' losses have the same cause for this long.
const MIN_LIMIT_AGE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct PathMtu {
    /// With the time at which it was set.
    limit: Option<(usize, Instant)>,
}

impl PathMtu {
    pub fn get_limit(&self) -> Option<usize> {
        self.limit.map(|(length, _)| length)
    }

    /// Returns the length of the longest datagram that may be sent `now`.
    pub fn update_max_length(&mut self, now: Instant) -> usize {
        (self.limit).take_if(|(_, set_at)| now - *set_at >= LIMIT_LIFETIME);
        self.get_limit().unwrap_or(MAX_DATAGRAM_LENGTH)
    }

    /// Takes the `length` of a datagram that never arrives, whole or in fragments. Returns the new limit, if any.
    pub fn handle_black_hole(&mut self, now: Instant, length: usize) -> Option<usize> {
        if (self.limit).is_some_and(|(_, set_at)| now - set_at < MIN_LIMIT_AGE) {
            return None;
        }
        let length = length.min(self.update_max_length(now));
        let limit = REDUCED_LENGTHS.into_iter().find(|limit| *limit < length)?;
        self.limit = Some((limit, now));
        Some(limit)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limit_falls_below_each_lost_length_and_expires() {
        let mut path = PathMtu::default();
        let losses = [(0, 300), (1, 1_200), (1, 1_200), (3, 1_200), (5, 1_200)];
        let limits = losses
            .map(|(time_s, length)| path.handle_black_hole(Instant(time_s * 1_000_000), length));
        assert_eq!(limits, [None, Some(660), None, Some(528), None]);
        let max_length = path.update_max_length(Instant(603_000_000));
        assert_eq!(max_length, MAX_DATAGRAM_LENGTH);
    }
}
