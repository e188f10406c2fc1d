//! Detects a standing queue on a link's path.
//!
//! The reply timeout is capped, so that epochs do not wait long for a dead peer. Behind a longer queue every frame would
//! be repeated several times, which keeps the queue full. See `journal/real-links.md`.

use nexbridge_types::Instant;
use std::time::Duration;

/// Up to this delay the reply timeout follows a queue, as it must for overloaded hosts.
const ONSET_QUEUE_DELAY: Duration = Duration::from_secs(1);
/// A congestion lasts while the delay exceeds this, which is above the jitter of a mobile link.
const MIN_QUEUE_DELAY: Duration = Duration::from_millis(300);
/// A stall of either host delays the acknowledgements of one instant, and a queue those of a longer time.
const MIN_SAMPLE_GAP: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Congestion {
    /// The newest long sample and the time of the first one, unless a short one has followed.
    delay: Option<(Duration, Instant)>,
    is_standing: bool,
}

impl Congestion {
    pub fn record_round_trip(&mut self, now: Instant, sample: Duration, least: Duration) {
        let since = self.delay.map_or(now, |(_, since)| since);
        let min_delay = if self.is_standing {
            MIN_QUEUE_DELAY
        } else {
            ONSET_QUEUE_DELAY
        };
        self.delay = (sample > least + min_delay).then_some((sample, since));
        self.is_standing = self.delay.is_some() && now - since >= MIN_SAMPLE_GAP;
    }

    /// Takes the time since the peer's last datagram. A queue still delivers some, so a long silence is a failure.
    pub fn handle_silence(&mut self, silence: Duration) {
        if self
            .delay
            .is_some_and(|(round_trip, _)| silence > round_trip * 2)
        {
            *self = Self::default();
        }
    }

    pub fn is_standing(&self) -> bool {
        self.is_standing
    }

    /// Returns the round trip, if it includes a standing queue.
    pub fn get_round_trip(&self) -> Option<Duration> {
        let (round_trip, _) = self.delay.filter(|_| self.is_standing)?;
        Some(round_trip)
    }
}
