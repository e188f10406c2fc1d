//! Detects a path that silently drops long datagrams, and selects the length that it carries.
//!
//! Like the black hole detection of RFC 8899, it needs no ICMP. It sends no probes either: a retransmission is a
//! request, so its loss shows when a later and shorter datagram is acknowledged. See `journal/real-links.md`.

use crate::wire::MAX_DATAGRAM_LENGTH;
use nexbridge_types::Instant;
use std::time::Duration;

/// The limits at which the longest datagram takes two and three fragments. The last fits an MTU of 576 bytes.
const REDUCED_LENGTHS: [usize; 2] = [660, 528];
const MAX_LOSS_COUNT: u8 = 4;
/// A black hole loses each retransmission, so losses that are further apart are unrelated.
const MAX_LOSS_GAP: Duration = Duration::from_secs(5);
/// The link then tries the full length again.
const LIMIT_LIFETIME: Duration = Duration::from_secs(600);
const HISTORY_LENGTH: u16 = 128;

/// Long requests that were lost although no datagram of their length has arrived.
#[derive(Clone, Copy)]
struct Losses {
    count: u8,
    min_length: u16,
    newest_at: Instant,
}

/// Counters are the low bits that an acknowledgement has.
pub struct PathMtu {
    /// With its expiry.
    limit: Option<(usize, Instant)>,
    newest_counter: u16,
    sent_lengths: [u16; HISTORY_LENGTH as usize],
    /// The counter and the length of the oldest long request that no acknowledgement has passed.
    request: Option<(u16, u16)>,
    losses: Option<Losses>,
}

impl Default for PathMtu {
    fn default() -> Self {
        Self {
            limit: None,
            newest_counter: 0,
            sent_lengths: [0; _],
            request: None,
            losses: None,
        }
    }
}

impl PathMtu {
    pub fn get_max_length(&self) -> usize {
        self.limit.map_or(MAX_DATAGRAM_LENGTH, |(length, _)| length)
    }

    pub fn record_send(&mut self, counter: u16, length: usize, is_request: bool) {
        self.newest_counter = counter;
        self.sent_lengths[usize::from(counter % HISTORY_LENGTH)] = length as u16;
        if is_request && REDUCED_LENGTHS.iter().any(|limit| length > *limit) {
            self.request.get_or_insert((counter, length as u16));
        }
    }

    /// An outage has lost the short datagrams too.
    pub fn handle_outage(&mut self) {
        self.request = None;
    }

    /// Returns the new limit, if this acknowledgement has lowered it.
    pub fn handle_acknowledgement(&mut self, now: Instant, counter: u16) -> Option<usize> {
        self.limit.take_if(|(_, expires_at)| now >= *expires_at);
        let lag = self.newest_counter.wrapping_sub(counter);
        let request =
            (self.request).take_if(|(other, _)| self.newest_counter.wrapping_sub(*other) >= lag);
        if lag >= HISTORY_LENGTH {
            return None;
        }
        let arrived_length = self.sent_lengths[usize::from(counter % HISTORY_LENGTH)];
        self.losses.take_if(|losses| {
            arrived_length >= losses.min_length || now - losses.newest_at > MAX_LOSS_GAP
        });
        let (_, length) = request.filter(|(_, length)| *length > arrived_length)?;
        let losses = Losses {
            count: self.losses.map_or(1, |losses| losses.count + 1),
            min_length: (self.losses).map_or(length, |losses| losses.min_length.min(length)),
            newest_at: now,
        };
        self.losses = Some(losses).filter(|losses| losses.count < MAX_LOSS_COUNT);
        let is_shorter = |limit: &usize| *limit < losses.min_length.into();
        let limit = (REDUCED_LENGTHS.into_iter().find(is_shorter))
            .filter(|limit| self.losses.is_none() && *limit < self.get_max_length())?;
        self.limit = Some((limit, now + LIMIT_LIFETIME));
        Some(limit)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends a request of `length` bytes and a short datagram, of which the last one is acknowledged.
    fn lose_request(path: &mut PathMtu, time_s: u64, length: usize) -> Option<usize> {
        let counter = path.newest_counter.wrapping_add(2);
        path.record_send(counter.wrapping_sub(1), length, true);
        path.record_send(counter, 100, false);
        path.handle_acknowledgement(Instant(time_s * 1_000_000), counter)
    }

    #[test]
    fn limit_falls_below_each_lost_length_and_expires() {
        let mut path = PathMtu {
            newest_counter: u16::MAX - 4,
            ..PathMtu::default()
        };
        for (length, limit) in [(1_200, 660), (640, 528)] {
            let limits = [(); 4].map(|()| lose_request(&mut path, 1, length));
            assert_eq!(limits, [None, None, None, Some(limit)]);
        }
        lose_request(&mut path, 601, 100);
        assert_eq!(path.get_max_length(), MAX_DATAGRAM_LENGTH);
    }

    #[test]
    fn rare_losses_and_losses_between_arrivals_keep_the_limit() {
        let mut path = PathMtu::default();
        for index in 0..10 {
            assert_eq!(lose_request(&mut path, 10 * index, 1_200), None);
        }
        for _ in 0..10 {
            assert_eq!(lose_request(&mut path, 100, 1_200), None);
            let counter = path.newest_counter + 1;
            path.record_send(counter, 1_200, false);
            path.handle_acknowledgement(Instant(100_000_000), counter);
        }
    }
}
