//! The pause that a device needs between a response and the next request.
//!
//! No register states it, so the driver finds it: it changes to the longest pause when the device repeatedly drops a
//! request that closely follows a response, and then shortens the pause until the device drops one again.

use nexbridge_types::Instant;
use std::time::Duration;

/// Each is a tenth longer than a round value that a vendor may state.
const PAUSES_MS: [u64; 9] = [0, 55, 110, 220, 330, 550, 770, 935, 1_100];
const LONGEST_INDEX: usize = PAUSES_MS.len() - 1;
/// A pause that has worked is too short once this many consecutive requests after it were dropped.
const MAX_DROP_COUNT: u32 = 3;
/// A pause that was too short is tried again after a delay that doubles between these bounds.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(30);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(3_600);

#[derive(Clone, Copy)]
pub(super) struct Pacer {
    /// That of the device file or the profile, and the index of the longest of `PAUSES_MS` within it.
    min_pause: Duration,
    min_index: usize,
    index: usize,
    /// The index of the longest pause that was too short, and when it is tried again.
    failure: Option<(usize, Instant)>,
    retry_delay: Duration,
    /// Whether the pause was shortened, and has not worked yet.
    is_trial: bool,
    drop_count: u32,
    /// The time of the latest request or response, and that of the latest response that was no exception 6.
    active_at: Option<Instant>,
    answered_at: Option<Instant>,
    /// Whether no request has followed `answered_at`.
    is_answered: bool,
    /// Whether the request in flight followed `answered_at` by less than the next longer pause.
    is_close: bool,
    /// Whether it is also the first one since then, so that only its timing can explain its loss.
    is_test: bool,
}

impl Pacer {
    pub fn new(min_pause: Duration) -> Self {
        let min_index =
            PAUSES_MS.partition_point(|pause_ms| Duration::from_millis(*pause_ms) <= min_pause) - 1;
        Self {
            min_pause,
            min_index,
            index: min_index,
            failure: None,
            retry_delay: MIN_RETRY_DELAY,
            is_trial: false,
            drop_count: 0,
            active_at: None,
            answered_at: None,
            is_answered: false,
            is_close: false,
            is_test: false,
        }
    }

    /// The pause before the next request.
    pub fn get_pause(&self) -> Duration {
        Duration::from_millis(PAUSES_MS[self.index]).max(self.min_pause)
    }

    /// The same, but never that of a trial.
    pub fn get_proven_pause(&self) -> Duration {
        Duration::from_millis(PAUSES_MS[self.index + usize::from(self.is_trial)])
            .max(self.min_pause)
    }

    /// The earliest time of the next request.
    pub fn get_send_time(&self) -> Instant {
        (self.active_at).map_or(Instant(0), |time| time + self.get_pause())
    }

    pub fn handle_request(&mut self, now: Instant) {
        let next_pause =
            (PAUSES_MS.get(self.index + 1).copied()).map_or(Duration::MAX, Duration::from_millis);
        self.is_close = (self.answered_at).is_some_and(|time| now - time < next_pause);
        self.is_test = std::mem::take(&mut self.is_answered) && self.is_close;
        self.active_at = Some(now);
    }

    pub fn handle_answer(&mut self, now: Instant) {
        (self.active_at, self.answered_at) = (Some(now), Some(now));
        (self.is_answered, self.is_test) = (true, false);
        if !std::mem::take(&mut self.is_close) {
            return;
        }
        self.drop_count = 0;
        if (self.failure.take_if(|(_, retry_at)| now >= *retry_at)).is_some() {
            self.retry_delay = (2 * self.retry_delay).min(MAX_RETRY_DELAY);
        }
        self.is_trial = self.index > self.failure.map_or(self.min_index, |(index, _)| index + 1);
        self.index -= usize::from(self.is_trial);
    }

    /// Takes a response after its request has timed out. The device is slow, and has not dropped that request.
    pub fn handle_late_answer(&mut self) {
        self.drop_count = 0;
    }

    /// Takes a timeout or a busy response. Returns whether a longer pause may prevent it.
    pub fn handle_drop(&mut self, now: Instant) -> bool {
        if !std::mem::take(&mut self.is_test) || self.index == LONGEST_INDEX {
            return false;
        }
        self.drop_count += 1;
        if self.is_trial || self.drop_count == MAX_DROP_COUNT {
            self.failure = Some((self.index, now + self.retry_delay));
            self.index = if self.is_trial {
                self.index + 1
            } else {
                LONGEST_INDEX
            };
            (self.is_trial, self.drop_count) = (false, 0);
        }
        true
    }
}
